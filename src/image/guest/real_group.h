// The library's part of keeper/set_group_programs.h and keeper/call_filter.h.
#pragma once

#include <optional>

#include "image/guest/path_search.h"
#include "image/keeper/set_group_programs.h"

namespace ferry::image {

const char* keeper_beside_library();  // null if it is not there

bool needs_keeper_first(const char* path, const struct stat& status);

// Calls `start` with a program and its words: those given, or the keeper's that lead to them. All
// is on the stack, as the caller may be a child of vfork.
template <class Start>
int by_way_of_keeper(const char* name, const char* directories, char* const* words, Start start) {
  if (words == nullptr) return start(name, words);
  std::optional<int> result;
  const int error_before = errno;
  search_for(name, directories, [&](const char* path) {
    struct stat status{};
    if (!keeper::is_executable_file(path, status)) return false;
    const char* const keeper = needs_keeper_first(path, status) ? keeper_beside_library() : nullptr;
    if (keeper == nullptr) return true;
    std::size_t count = 0;
    while (words[count] != nullptr) ++count;
    const std::array first{keeper, keeper::prepare_argument, path};
    auto** const all =
        static_cast<const char**>(alloca(sizeof first + (count + 1) * sizeof(char*)));
    std::copy_n(words, count + 1, std::ranges::copy(first, all).out);
    result = start(keeper, const_cast<char* const*>(all));
    return true;
  });
  if (result) return *result;
  errno = error_before;
  return start(name, words);
}

}  // namespace ferry::image
