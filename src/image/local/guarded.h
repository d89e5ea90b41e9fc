// Reaches a path on which another user may change names, as in a colleague's project directory.
// See docs/reference/security.md. All these calls block.
//
// The path is opened one name at a time. From the first name that another user can replace, no
// symbolic link is followed, and a store must be the user's own.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <string>

#include "base/fd.h"
#include "base/time.h"

namespace ferry::image::local {

struct GuardedDirectory {
  Fd place;                 // with O_PATH
  bool is_exposed = false;  // another user can have put it at its path
};

// With `missing_mode`, it makes the directories that are missing.
Result<GuardedDirectory> reach_guarded(const std::string& path,
                                       std::optional<mode_t> missing_mode = {});

// While one of these lives, the paths at and below an exposed store lead into that very directory
// in this process, whatever others rename above it.
using HeldDirectory = std::shared_ptr<const void>;
Result<HeldDirectory> hold_directory(const std::string& path);
std::string held_path(const std::string& path);  // the same file, for a call that is not guarded

// As open_file() and read_file(). The last name is no symbolic link, unless it is a directory's.
Result<Fd> open_guarded(const std::string& path, int flags, mode_t mode = 0600);
Result<std::string> read_guarded(const std::string& path);

// Makes a system call on the last name of the path, which must follow no link there. These give
// whether it has returned 0, and set errno.
using EntryCall = std::function<int(int directory, const char* name)>;
bool call_guarded(const std::string& path, const EntryCall& call);
bool call_below(int top, const std::string& path, const EntryCall& call);  // see open_below()
bool unlink_guarded(const std::string& path, int flags = 0);
bool rename_guarded(const std::string& from, const std::string& to, unsigned flags = 0);
bool symlink_guarded(const std::string& target, const std::string& path);
bool touch_guarded(const std::string& path, const timespec* times = nullptr);  // as utimensat()
bool touch_guarded(const std::string& path, Duration accessed, Duration modified);
bool chmod_guarded(const std::string& directory, mode_t mode);

// Makes a directory for the user alone, and opens it for reading. An error if another has taken its
// name in between.
Result<Fd> make_guarded_directory(const std::string& path);

}  // namespace ferry::image::local
