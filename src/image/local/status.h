// Looking at files and directories below a descriptor, without changing their times.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "image/files/file_id.h"
#include "image/files/metadata.h"
#include "image/local/record.h"

namespace ferry::image::local {

struct Status {
  FileId id;
  std::uint32_t mode = 0;  // with the type
  std::uint32_t owner = 0;
  std::uint32_t group = 0;
  std::uint32_t links = 0;
  std::uint64_t size = 0;
  std::uint64_t allocated_bytes = 0;
  Duration accessed{};
  FileTimes times;

  bool operator==(const Status&) const = default;
  std::uint32_t type() const { return mode & S_IFMT; }
};

// Follows no symbolic link, and wakes no automounter. An empty path means `directory` itself.
// After a failure, errno says why.
std::optional<Status> status_at(int directory, const std::string& path);

// Refuses a symbolic link at any step of the path, which another user might have put there.
Fd open_below(int directory, const std::string& path, int flags, mode_t mode = 0);

// Whether the error only means that a name has gone or been replaced since it was listed.
bool has_vanished(int error_number);

struct Name {
  std::string text;
  bool may_be_directory = false;
  std::uint64_t inode = 0;
};

// In the kernel's order, without "." and "..". After a failure, errno says why. It fails with
// ENOMEM once `has_room` denies the count so far.
std::optional<std::vector<Name>> list_names(int directory,
                                            const std::function<bool(std::size_t)>& has_room = {});

// Of a descriptor of any kind, O_PATH included.
Result<Metadata> metadata_at(int descriptor);

FileState state_of(const Status& status, const Metadata& metadata, std::uint64_t contents_digest);

// Takes chattr's `a` and `i` away, if this process may. Gives those that it has taken.
std::uint64_t lift_restrictions(int directory, const std::string& path);

// Removes read-only directories and immutable files too. A path that is missing is no error.
Result<> remove_tree(int directory, const std::string& path);

// Whether some process has the regular file open. `place` is a descriptor with O_PATH.
enum class OpenFor : bool { writing, anything };
bool is_open(int place, OpenFor use);
bool has_writer(const std::string& path);

// By the clock that stamps files, which lags behind the precise one.
Duration file_time_now();

// Whether any change since that moment would have left a later time, also on a disk that has only
// whole seconds.
bool is_before_tick_of(Duration moment, Duration changed);

}  // namespace ferry::image::local
