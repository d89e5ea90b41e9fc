// Answers of the owner service that the rank's processes have had on this host. Each is the text of
// a symbolic link, so it is read whole, by one call and without a descriptor.
#pragma once

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <ctime>

#include "base/time.h"
#include "image/files/file_id.h"
#include "image/keeper/owner_requests.h"

namespace ferry::image {

// A chown changes the time.
class KnownOwners {
 public:
  KnownOwners(FileId id, Duration changed) : changed_(changed) {
    constexpr std::uint64_t links_max = 4093;
    fmt::format_to(link_.data(), "{}/{}", keeper::known_owners_path, id.inode % links_max);
    key_size_ =
        fmt::format_to(text_.data(), "{:x} {:x} {:x} ", id.device, id.inode, changed.count()) -
        text_.data();
  }

  std::optional<keeper::FileOwners> find() const {
    Text found{};
    syscall(SYS_readlink, link_.data(), found.data(), found.size() - 1);
    if (std::memcmp(found.data(), text_.data(), key_size_) != 0) return std::nullopt;
    char* rest = &found[key_size_];
    const auto next = [&] { return static_cast<std::uint32_t>(std::strtoul(rest, &rest, 10)); };
    return keeper::FileOwners{.user = next(), .group = next()};
  }

  // A second change within the same tick of the clock would leave the time as it is.
  void note(const keeper::FileOwners& owners) {
    if (owners.user == geteuid() || changed_.count() == 0 ||
        std::chrono::ceil<std::chrono::seconds>(changed_).count() >= std::time(nullptr))
      return;
    fmt::format_to(&text_[key_size_], "{} {}", owners.user, owners.group);
    syscall(SYS_unlink, link_.data());
    syscall(SYS_symlink, text_.data(), link_.data());
  }

 private:
  using Text = std::array<char, 80>;

  Duration changed_;
  Text link_{};
  Text text_{};
  std::size_t key_size_ = 0;
};

}  // namespace ferry::image
