#pragma once

#include <atomic>

namespace ferry::image {

// Whether the process has called dlopen for a library, and what must be done before it does.
inline constinit std::atomic<bool> has_begun_a_load = false;
inline constinit std::atomic<void (*)()> before_first_load = nullptr;
// Each dlopen sets the first, and its reader clears it. The second stays once one has named CUDA's
// driver.
inline constinit std::atomic<bool> has_new_load = false;
inline constinit std::atomic<bool> has_asked_for_cuda = false;

// Calls before_exec() for each path that a search of these directories, separated by colons, will
// try for the name. A name with a slash is not searched for.
void before_search(const char* name, const char* directories, char* const* environment);
void before_exec(const char* path, char* const* environment);  // in unwrapped/program_start.cpp
void before_library(const char* name, const char* caller);     // likewise, before a dlopen

}  // namespace ferry::image
