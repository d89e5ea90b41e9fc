// The IP addresses of host names. A name server that is slow or dead must cost a job nothing, so a
// dial waits only briefly for its answer, and then takes the last address that is known.
#pragma once

#include <deque>
#include <map>

#include "net/socket.h"
#include "net/worker.h"

namespace ferry::net {

// Blocks. IPv4 comes first, so that both ends of a name with several addresses pick the same one.
Result<std::string> look_up_now(const std::string& host);

class NameCache {
 public:
  using OnFound = std::function<void(Result<std::string>)>;

  explicit NameCache(Loop& loop) : loop_(loop) {}

  // Gives the host's IP address. It waits for the name server without limit only if no address is
  // known, from an earlier answer or from the launch.
  [[nodiscard]] Pending find(const Address& address, OnFound done);

  // Gives the answer to the lookup that find() did not wait for. Null if none is under way.
  [[nodiscard]] Pending await_late_answer(const std::string& host, OnFound done);

  std::string last_answer(const std::string& host) const {
    const auto name = names_.find(host);
    return name != names_.end() ? name->second.ip : "";
  }

 private:
  struct Question;
  struct Name {
    std::string ip;                   // the latest answer; a failed lookup leaves it
    std::optional<Instant> asked_at;  // while a lookup is queued or runs
    bool was_slow = false;            // the last lookup; nobody then waits for the next
    std::vector<std::weak_ptr<Question>> questions;
  };

  void start_lookups();
  void take_answer(const std::string& host, const Result<std::string>& answer);

  Loop& loop_;
  std::map<std::string, Name> names_;
  std::deque<std::string> queued_;
  std::map<std::string, Worker> lookups_;  // a thread each, so that one name holds up no other
};

}  // namespace ferry::net
