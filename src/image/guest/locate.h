// Finds the whole path by which a file is noted, if it is not on the host's own disks.
#pragma once

#include "image/guest/note_text.h"

namespace ferry::image {

// These return false if no note is needed. Otherwise they set `path`.
bool find_on_network(int descriptor, Path& path, struct stat& status);
bool find_on_network(int directory, const char* name, Path& path);

}  // namespace ferry::image
