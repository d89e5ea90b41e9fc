#pragma once

namespace ferry::image {

// Also before a library that Go has built begins to run. It changes errno.
void before_static_program(const char* path);

}  // namespace ferry::image
