// Notes a local file as written, before a call that sets one of its extended attributes.
#pragma once

namespace ferry::image {

void before_attribute_change(int descriptor);
void before_attribute_change(const char* name, int flags = 0);  // as in fchownat

}  // namespace ferry::image
