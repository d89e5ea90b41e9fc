// The C library's search for a program. It allocates nothing, as the caller may be a child of
// vfork.
#pragma once

#include <alloca.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <string_view>

namespace ferry::image {

// Returns what `visit` says about the name's path in that directory.
template <class Visit>
bool visit_in(std::string_view directory, const char* name, Visit visit) {
  const std::size_t bytes = directory.size() + std::strlen(name) + 2;
  if (bytes > PATH_MAX) return false;
  auto* const path = static_cast<char*>(alloca(bytes));
  char* end = std::ranges::copy(directory, path).out;
  if (!directory.empty()) *end++ = '/';
  stpcpy(end, name);
  return visit(path);
}

// Visits each path that a search of these directories, separated by colons, will try for the name,
// until `is_found` says so. A name with a slash is not searched for.
template <class IsFound>
void search_for(const char* name, const char* directories, IsFound is_found) {
  if (directories == nullptr || std::strchr(name, '/') != nullptr) return void(is_found(name));
  for (const char* next = directories;; ++next) {
    const std::string_view directory(next, std::strcspn(next, ":"));
    next += directory.size();
    if (visit_in(directory, name, is_found) || *next == '\0') return;
  }
}

}  // namespace ferry::image
