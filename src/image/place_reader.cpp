#include "image/place_reader.h"

#include <fcntl.h>

#include "image/files/file.h"
#include "image/proc.h"

namespace ferry::image {

Result<PlaceReader> PlaceReader::open(int pid) {
  return PlaceReader(pid, FERRY_TRY(open_file(seen_by(pid, ""), O_PATH | O_DIRECTORY)));
}

std::optional<struct statx> PlaceReader::look(const std::string& place, int flags,
                                              unsigned fields) const {
  constexpr std::string_view root = "root/";
  struct statx status{};
  const int outcome =
      place.starts_with(root)
          ? statx(root_.get(), ("./" + place.substr(root.size())).c_str(), flags, fields, &status)
          : statx(AT_FDCWD, proc_path(pid_, place).c_str(), flags, fields, &status);
  return outcome == 0 ? std::optional(status) : std::nullopt;
}

std::optional<struct statx> PlaceReader::status_of(const std::string& place,
                                                   bool follows_link) const {
  return look(place, AT_STATX_DONT_SYNC | (follows_link ? 0 : AT_SYMLINK_NOFOLLOW),
              STATX_TYPE | STATX_INO | STATX_SIZE | STATX_CTIME | STATX_MTIME | STATX_BTIME);
}

std::optional<uid_t> PlaceReader::owner_of(const std::string& place) const {
  const auto status = look(place, AT_NO_AUTOMOUNT, STATX_UID);
  return status ? std::optional(status->stx_uid) : std::nullopt;
}

bool PlaceReader::is_networked(const std::string& place, std::uint64_t device) {
  const auto [entry, is_new] = networked_.try_emplace(device);
  if (is_new) entry->second = image::is_networked(proc_path(pid_, place));
  return entry->second;
}

}  // namespace ferry::image
