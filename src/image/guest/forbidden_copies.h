// An ordinary user's copy of another user's file is the user's own, so the kernel would allow what
// it forbids for the original. Like notes.h, these allocate nothing and take no lock.
#pragma once

namespace ferry::image {

// Each sets errno as the kernel would for the original, if it gives true. The arguments are those
// of openat, and of linkat.
bool forbids_open(int directory, const char* name, int flags);
bool forbids_link(int directory, const char* name, int flags);

}  // namespace ferry::image
