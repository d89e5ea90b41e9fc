// Notes a local file as written, before a call that sets one of its extended attributes.
#pragma once

#include <sys/types.h>

namespace ferry::image {

void before_attribute_change(int descriptor);
void before_attribute_change(const char* name, int flags = 0);  // as in fchownat
void before_owner_change(int directory, const char* name, int flags, uid_t user, gid_t group);

}  // namespace ferry::image
