// dlinfo reads and changes the loader's lists without its lock, while another thread's dlopen may
// free them. The only code of ours that the loader will run under that lock is the resolver of an
// indirect function, which dlsym calls. So the lists are read from there.
#include "image/guest/loader_search.h"

#include <dlfcn.h>

#include <functional>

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
  Paths named;
  add_listed_directories(object, named);
  Paths directories;
  for (const std::string& directory : named) {
    for (const char* part : loader_subdirectories) directories.push_back(directory + part);
  }
  return directories;
}

}  // namespace

Paths directories_searched_for(link_map* object) {
  Paths directories;
  run_under_loaders_lock([&] { directories = directories_of(object); });
  return directories;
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
