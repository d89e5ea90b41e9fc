// How the keeper and the host ask a rank's broker: see privileged_requests.h.
#pragma once

#include <unistd.h>

#include <cstring>
#include <optional>

#include "image/keeper/owner_line.h"
#include "image/keeper/privileged_requests.h"

namespace ferry::image::keeper {

class BrokerLine {
 public:
  // `root` leads to the rank's root directory. Nothing if the rank has no broker.
  static std::optional<BrokerLine> find(const std::string& root = "") {
    BrokerLine line;
    line.path_ = root + broker_path;
    return access(line.path_.c_str(), F_OK) == 0 ? std::optional(line) : std::nullopt;
  }

  // The error has the call's errno.
  Result<std::int32_t> ask(BrokerRequest request, std::string_view path = {}) const {
    const Fd line = FERRY_TRY(connect_to_service(path_));
    std::string packet(reinterpret_cast<const char*>(&request), sizeof request);
    FERRY_TRY(send_packet(line.get(), as_bytes(packet.append(path))));
    std::int32_t reply = -EIO;
    TEMP_FAILURE_RETRY(recv(line.get(), &reply, sizeof reply, 0));
    if (reply >= 0) return reply;
    errno = -reply;
    return fail_errno("ferry-privileged-keeper cannot {}",
                      path.empty() ? "choose a pid" : fmt::format("mount {}", path));
  }

  // The broker's pid as the caller sees it.
  int pid() const {
    ucred peer{};
    socklen_t size = sizeof peer;
    if (const Result<Fd> line = connect_to_service(path_))
      getsockopt(line->get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
    return peer.pid;
  }

 private:
  std::string path_;
};

}  // namespace ferry::image::keeper
