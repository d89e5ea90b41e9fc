#pragma once

#include <dirent.h>

namespace ferry::image {

// Gives an entry that the kernel has just listed the inode number that the rank knows.
dirent64* with_known_inode(int directory, dirent64* entry);

}  // namespace ferry::image
