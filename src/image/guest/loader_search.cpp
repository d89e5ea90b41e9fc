// dlinfo reads and changes the loader's lists without its lock, while another thread's dlopen may
// free them. The only code of ours that the loader will run under that lock is the resolver of an
// indirect function, which dlsym calls. So the lists are read from there.
#include "image/guest/loader_search.h"

#include <dlfcn.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

#include "image/guest/run_paths.h"

namespace ferry::image {
namespace {

using Paths = std::vector<std::string>;
using Task = std::function<void()>;

[[gnu::tls_model("initial-exec")]] constinit thread_local const Task* volatile open_task = nullptr;

void run_under_loaders_lock(const Task& task) {
  open_task = &task;
  [[maybe_unused]] void* const unused = dlsym(RTLD_DEFAULT, "ferry_ask_loader");
  open_task = nullptr;
}

void add_listed_directories(link_map* object, Paths& directories) {
  Dl_serinfo size{};
  if (dlinfo(object, RTLD_DI_SERINFOSIZE, &size) != 0) return;
  std::vector<Dl_serinfo> answer(size.dls_size / sizeof size + 1, size);
  if (dlinfo(object, RTLD_DI_SERINFO, answer.data()) != 0) return;
  const Dl_serpath* const entries = answer.front().dls_serpath;
  for (unsigned i = 0; i < answer.front().dls_cnt; ++i)
    directories.emplace_back(entries[i].dls_name);
}

Paths directories_of(link_map* object) {
  Paths named = dropped_directories(*object);
  add_listed_directories(object, named);
  Paths directories;
  for (const std::string& directory : named) {
    for (const char* part :
         {"/glibc-hwcaps/x86-64-v4", "/glibc-hwcaps/x86-64-v3", "/glibc-hwcaps/x86-64-v2", ""})
      directories.push_back(directory + part);
  }
  return directories;
}

// Another node may have a library of that name where the loader looked first, and found none.
void add_places_before(std::string_view library, const Paths& directories, Paths& paths) {
  for (const std::string& directory : directories) {
    std::string place = directory + std::string(library.substr(library.rfind('/')));
    if (place == library) return;
    paths.push_back(std::move(place));
  }
}

std::uint64_t count_loads() {
  std::uint64_t loads = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* first, std::size_t /*bytes*/, void* count) {
        *static_cast<std::uint64_t*>(count) = first->dlpi_adds;
        return 1;
      },
      &loads);
  return loads;
}

// The loader adds each library at the end of its list.
link_map* first_of_last(std::uint64_t count) {
  if (count == 0) return nullptr;
  link_map* library = _r_debug.r_map;
  while (library->l_next != nullptr) library = library->l_next;
  while (--count > 0 && library->l_prev != nullptr) library = library->l_prev;
  return library;
}

// A library that nobody needs was preloaded, or was named to dlopen, which notes its own search.
Paths paths_from(link_map* first, bool is_start) {
  Paths paths;
  Paths directories;
  const link_map* searcher = nullptr;  // whose those are
  for (link_map* library = first; library != nullptr; library = library->l_next) {
    if (std::strchr(library->l_name, '/') == nullptr) continue;
    link_map* asker = first_to_need(*library);
    if (asker == nullptr && is_start) asker = _r_debug.r_map;
    if (asker != nullptr) {
      if (std::exchange(searcher, asker) != asker) directories = directories_of(asker);
      add_places_before(library->l_name, directories, paths);
    }
    paths.emplace_back(library->l_name);
  }
  return paths;
}

}  // namespace

Paths directories_searched_for(link_map* object) {
  Paths directories;
  run_under_loaders_lock([&] { directories = directories_of(object); });
  return directories;
}

Paths paths_of_new_libraries() {
  static std::uint64_t known_loads = 0;
  Paths paths;
  run_under_loaders_lock([&] {
    const std::uint64_t before = std::exchange(known_loads, count_loads());
    paths = paths_from(first_of_last(known_loads - before), before == 0);
  });
  return paths;
}

}  // namespace ferry::image

extern "C" {

using Nothing = void();

Nothing* ferry_resolve_ask_loader() {
  if (const auto* const task = ferry::image::open_task) (*task)();
  return [] {};
}

[[gnu::visibility("default"), gnu::ifunc("ferry_resolve_ask_loader")]] void ferry_ask_loader();
}
