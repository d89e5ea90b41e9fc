// Finds the whole path by which a file is noted, and the kind of storage that it is on.
#pragma once

#include "image/guest/note_text.h"

namespace ferry::image {

enum class Storage : std::uint8_t { none, local, network };

// These return `none` if no note is needed. Otherwise they set `path`.
Storage find_path(int descriptor, Path& path, struct stat& status);
Storage find_path(int directory, const char* name, Path& path);

// Unlike the others, this does not make an NFS client write the file out.
bool is_on_network(int descriptor);

// These find only what is on a local disk.
bool locate(int descriptor, Path& path);
bool locate(int directory, const char* name, Path& path);

}  // namespace ferry::image
