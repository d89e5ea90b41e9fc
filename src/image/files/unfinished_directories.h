// An arrival makes its directories long before the commit, and a loss of power leaves them there.
// Until they are published they have an extended attribute, which tells them from the node's own.
#pragma once

#include <sys/stat.h>

#include <string>

namespace ferry::image {

// Does nothing on a file server, or on a file system that has no such attributes.
void mark_unfinished(const std::string& path);
void finish_directory(int descriptor);

// Removes a directory that is unfinished and older than this process, unless it holds more than
// others of its kind and orphaned staged files. True if it is gone.
bool remove_if_unfinished(const std::string& path, const struct stat& status);

}  // namespace ferry::image
