// An arrival makes its directories long before the commit, and a loss of power leaves them there.
// Until they are published they have a mode that is of no use to anybody else, and so can be told
// from the node's own.
#pragma once

#include <sys/stat.h>

#include <string>

namespace ferry::image {

constexpr mode_t unfinished_mode = S_IRWXU | S_ISVTX;

// Makes it an ordinary private directory, if it has that mode.
void finish_directory(int descriptor);

// Removes a directory that is unfinished and older than this process, unless it holds more than
// others of its kind and orphaned staged files. True if it is gone.
bool remove_if_unfinished(const std::string& path, const struct stat& status);

}  // namespace ferry::image
