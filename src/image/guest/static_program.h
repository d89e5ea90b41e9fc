// A static program does not load this library, and so leaves no note of what it writes.
#pragma once

namespace ferry::image {

// Before the program is started. Allocates nothing and leaves errno alone.
void note_if_static(const char* path, char* const* words);

}  // namespace ferry::image
