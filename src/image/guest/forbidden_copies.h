// An ordinary user's copy of another user's file is the user's own, so the kernel would allow what
// it forbids for the original. Like notes.h, these allocate nothing and take no lock.
#pragma once

#include "image/guest/state.h"

namespace ferry::image {

// Each sets errno as the kernel would for the original, if it gives true. The arguments are those
// of openat, and of linkat.
bool forbids_open(int directory, const char* name, int flags);
bool forbids_link(int directory, const char* name, int flags);
bool forbids_new_name(int directory, const char* name);
bool forbids_removal(int directory, const char* name);

// For any other change. `error_number` is EPERM if only the owner may make it, EACCES if it needs
// the right to write, and zero if the call changes nothing.
bool forbids_change(const Location& file, int error_number);

}  // namespace ferry::image
