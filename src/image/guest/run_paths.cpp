#include "image/guest/run_paths.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "image/guest/locate.h"

namespace ferry::image {
namespace {

using Paths = std::vector<std::string>;

const Elf64_Dyn* find_entry(const Elf64_Dyn* entry, Elf64_Sxword tag) {
  while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
  return entry->d_tag == tag ? entry : nullptr;
}

// The loader has added the base only if the dynamic section is writable.
const char* strings_of(const link_map& object) {
  const Elf64_Addr address = find_entry(object.l_ld, DT_STRTAB)->d_un.d_ptr;
  return reinterpret_cast<const char*>(address < object.l_addr ? object.l_addr + address : address);
}

const char* text_of(const link_map& object, Elf64_Sxword tag) {
  const Elf64_Dyn* const entry = find_entry(object.l_ld, tag);
  return entry != nullptr ? strings_of(object) + entry->d_un.d_val : nullptr;
}

bool needs(const link_map& object, std::string_view name) {
  const char* const strings = strings_of(object);
  for (const Elf64_Dyn* entry = object.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_NEEDED && strings + entry->d_un.d_val == name) return true;
  }
  return false;
}

std::string origin_of(const link_map& object) {
  std::string_view path = object.l_name;
  Path program;
  if (path.empty() && program.read_link("/proc/self/exe")) path = program.view();
  return std::string(path.substr(0, path.rfind('/')));
}

// The loader does not tell the values of the other two names, so each that it may have counts.
Paths values_of(std::string_view name, const link_map& object) {
  if (name == "ORIGIN") return {origin_of(object)};
  if (name == "LIB") return {"lib", "lib64", "lib/x86_64-linux-gnu"};
  return {"x86_64", "haswell", "xeon_phi"};
}

void add_expanded(const std::string& directory, const link_map& object, Paths& directories) {
  for (const std::string name : {"ORIGIN", "LIB", "PLATFORM"}) {
    for (const std::string& token : {"${" + name + "}", "$" + name}) {
      const std::size_t at = directory.find(token);
      if (at == directory.npos) continue;
      for (const std::string& value : values_of(name, object)) {
        if (value.find('$') != value.npos) continue;  // it would be expanded without end
        add_expanded(std::string(directory).replace(at, token.size(), value), object, directories);
      }
      return;
    }
  }
  directories.push_back(directory.empty() ? "." : directory);
}

void add_if_dropped(const char* list, const link_map& object, Paths& dropped) {
  if (list == nullptr || *list == '\0') return;
  Paths directories;
  for (std::string_view rest = list;; rest.remove_prefix(rest.find(':') + 1)) {
    add_expanded(std::string(rest.substr(0, rest.find(':'))), object, directories);
    if (rest.find(':') == rest.npos) break;
  }
  const auto exists = [](const std::string& path) {
    return syscall(SYS_access, path.c_str(), F_OK) == 0;
  };
  if (std::ranges::none_of(directories, exists))
    dropped.insert(dropped.end(), directories.begin(), directories.end());
}

}  // namespace

link_map* first_to_need(const link_map& library) {
  const std::string_view path = library.l_name;
  const std::string_view name = path.substr(path.rfind('/') + 1);
  for (link_map* object = _r_debug.r_map; object != nullptr && object != &library;
       object = object->l_next) {
    if (needs(*object, name)) return object;
  }
  return nullptr;
}

// An object without a DT_RUNPATH has the DT_RPATH of all that it was loaded for.
Paths dropped_directories(const link_map& object) {
  const link_map& program = *_r_debug.r_map;
  const char* const run_path = text_of(object, DT_RUNPATH);
  Paths dropped;
  if (run_path == nullptr) {
    for (const link_map* each = &object; each != nullptr && each != &program;
         each = first_to_need(*each))
      add_if_dropped(text_of(*each, DT_RPATH), *each, dropped);
    add_if_dropped(text_of(program, DT_RPATH), program, dropped);
  }
  add_if_dropped(std::getenv("LD_LIBRARY_PATH"), program, dropped);
  add_if_dropped(run_path, object, dropped);
  return dropped;
}

}  // namespace ferry::image
