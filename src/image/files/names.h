// Interprets the names that /proc gives to files.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/result.h"

namespace ferry::image {

// NFS keeps an unlinked file under a hidden name until this machine closes it.
bool is_hidden_by_nfs(const std::string& path);

// The name is gone, though the file may have others.
bool is_unlinked(const std::string& path);

// For a file that the process has open, and that has lost the name by which it was opened.
tl::unexpected<Error> with_another_name(const std::string& path);

// The kernel also marks a name as deleted when a file server has only invalidated it, and never
// removes that mark. These two functions remove the mark if the name still leads to the file. For a
// POSIX semaphore they give its real name.
std::string present_name(int pid, const std::string& path, dev_t device, ino_t inode);
Result<std::string> read_name(int pid, const std::string& link);

// For an unlinked file to which no descriptor leads.
bool may_have_another_name(int pid, const std::string& path, dev_t device);

}  // namespace ferry::image
