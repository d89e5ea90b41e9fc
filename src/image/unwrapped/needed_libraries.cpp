// Which of several files the loader takes depends on its version and on the CPU. So this follows
// all of them, in all the directories that the files, the environment and its cache name.
#include "image/unwrapped/needed_libraries.h"

#include <string_view>

#include "image/guest/descriptors_of_file.h"
#include "image/guest/loader_search.h"
#include "image/guest/note_text.h"
#include "image/guest/state.h"
#include "image/keeper/static_programs.h"
#include "image/unwrapped/loader_cache.h"

namespace ferry::image {
namespace {

void for_each_item(std::string_view list, std::string_view separators, const auto& visit) {
  for (std::size_t start = 0; !list.empty() && start <= list.size();) {
    const std::size_t end = std::min(list.find_first_of(separators, start), list.size());
    visit(list.substr(start, end - start));
    start = end + 1;
  }
}

std::string_view value_in(char* const* environment, std::string_view prefix) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    if (const std::string_view entry = *environment; entry.starts_with(prefix))
      return entry.substr(prefix.size());
  }
  return {};
}

// Calls `visit` with `done` and each text that the loader may make of `rest`.
template <class Visit>
void for_each_expansion(const Path& done, std::string_view rest, std::string_view origin,
                        const Visit& visit) {
  const std::size_t dollar = rest.find('$');
  if (dollar == rest.npos) return visit(Path(done).append("{}", rest));
  const std::array<std::pair<std::string_view, std::string_view>, 6> values{
      {{"ORIGIN", origin},
       {"LIB", "lib"},
       {"LIB", "lib64"},
       {"LIB", "lib/x86_64-linux-gnu"},
       {"PLATFORM", "x86_64"},
       {"PLATFORM", "haswell"}}};
  const std::size_t brace = rest.substr(dollar).starts_with("${") ? 1 : 0;
  const std::string_view token = rest.substr(dollar + 1 + brace);
  for (const auto& [name, value] : values) {
    if (!token.starts_with(name)) continue;
    for_each_expansion(Path(done).append("{}{}", rest.substr(0, dollar), value),
                       token.substr(std::min(token.size(), name.size() + brace)), origin, visit);
  }
  for_each_expansion(Path(done).append("{}", rest.substr(0, dollar + 1)), rest.substr(dollar + 1),
                     origin, visit);
}

// An open program or library. Any other file has no entries.
class DynamicSection {
 public:
  DynamicSection(int file, std::string_view path, const DynamicSection* needed_by)
      : file_(file), origin_(path.substr(0, path.rfind('/'))), needed_by_(needed_by) {
    const auto is_dynamic = [](const Elf64_Phdr& each) { return each.p_type == PT_DYNAMIC; };
    section_ = keeper::find_segment(file, is_dynamic).value_or(Elf64_Phdr());
    for_each_entry([&](const Elf64_Dyn& entry) {
      if (entry.d_tag == DT_STRTAB) strings_ = offset_of(entry.d_un.d_ptr);
      if (entry.d_tag == DT_RUNPATH || (entry.d_tag == DT_RPATH && run_path_ == 0))
        run_path_ = entry.d_un.d_val;
    });
  }

  void for_each_needed(const auto& visit) const {
    for_each_entry([&](const Elf64_Dyn& entry) {
      if (entry.d_tag == DT_NEEDED) visit(string_at(entry.d_un.d_val).data());
    });
  }

  // A library inherits the run paths of the files that have led to it.
  void for_each_directory(const auto& visit) const {
    for (std::uint64_t next = run_path_; next != 0;) {
      const PathBuffer rest = string_at(next);
      const std::size_t size = std::strcspn(rest.data(), ":");
      next = rest[size] == ':' ? next + size + 1 : 0;
      visit(std::string_view(rest.data(), size), origin_);
    }
    if (needed_by_ != nullptr) needed_by_->for_each_directory(visit);
  }

  std::string_view origin() const { return origin_; }

 private:
  template <class Visit>
  void for_each_entry(const Visit& visit) const {
    Elf64_Dyn entry{};
    for (std::uint64_t at = 0; at < section_.p_filesz; at += sizeof entry) {
      if (!keeper::read_record(file_, section_.p_offset + at, entry) || entry.d_tag == DT_NULL)
        return;
      visit(entry);
    }
  }

  std::uint64_t offset_of(std::uint64_t address) const {
    const auto segment = keeper::find_segment(file_, [&](const Elf64_Phdr& each) {
      return each.p_type == PT_LOAD && address - each.p_vaddr < each.p_filesz;
    });
    return segment ? address - segment->p_vaddr + segment->p_offset : 0;
  }

  PathBuffer string_at(std::uint64_t index) const {
    PathBuffer text;
    text[std::max(0L, syscall(SYS_pread64, file_, text.data(), PATH_MAX, strings_ + index))] = '\0';
    return text;
  }

  int file_;
  std::string_view origin_;
  const DynamicSection* needed_by_;
  Elf64_Phdr section_{};
  std::uint64_t strings_ = 0;   // an offset in the file
  std::uint64_t run_path_ = 0;  // an index into those, or zero
};

class LibrarySearch {
 public:
  explicit LibrarySearch(char* const* environment)
      : library_path_(value_in(environment, "LD_LIBRARY_PATH=")),
        preloads_(value_in(environment, "LD_PRELOAD=")) {}

  // A program's $ORIGIN is that of its real path.
  void follow_program(const char* path) {
    with_new_file(path, [&](int file) {
      Path real;
      real.read_link(ShortPath().append("/proc/self/fd/{}", file).c_str());
      const DynamicSection program(file, real.view(), nullptr);
      programs_origin_ = program.origin();
      for_each_item(preloads_, ": ", [&](std::string_view name) { search(name, program); });
      program.for_each_needed([&](std::string_view name) { search(name, program); });
    });
  }

  void follow_dlopen(std::string_view name, const char* caller) {
    Path program;
    program.read_link("/proc/thread-self/exe");
    programs_origin_ = program.view().substr(0, program.view().rfind('/'));
    with_new_file(program.c_str(), [&](int file) {
      const DynamicSection first(file, program.view(), nullptr);
      if (*caller == '\0') return search(name, first);
      with_new_file(caller, [&](int its) { search(name, DynamicSection(its, caller, &first)); });
    });
  }

  FoundLibraries found() const { return found_; }

 private:
  void search(std::string_view name, const DynamicSection& user) {
    const auto follow_path = [&](const Path& path) { follow(path, user); };
    if (name.find('/') != name.npos)
      return for_each_expansion({}, name, user.origin(), follow_path);
    const auto search_in = [&](std::string_view directory, std::string_view origin) {
      for_each_expansion({}, directory.empty() ? "." : directory, origin, [&](const Path& each) {
        for (const char* part : loader_subdirectories)
          follow_path(Path(each).append("{}/{}", part, name));
      });
    };
    user.for_each_directory(search_in);
    if (!is_new(note_hash(name))) return;
    for_each_item(library_path_, ":;",
                  [&](std::string_view directory) { search_in(directory, programs_origin_); });
    cache_.for_each_path(name,
                         [&](std::string_view path) { follow_path(Path().append("{}", path)); });
  }

  void follow(const Path& path, const DynamicSection& user) {
    with_new_file(path.c_str(), [&](int file) {
      found_.has_go |= keeper::is_built_by_go(file);
      const DynamicSection library(file, path.view(), &user);
      library.for_each_needed([&](std::string_view name) { search(name, library); });
    });
  }

  template <class Use>
  void with_new_file(const char* path, const Use& use) {
    refresh_program(path);
    if (struct stat status{}; syscall(SYS_stat, path, &status) == 0 && S_ISREG(status.st_mode) &&
                              is_new(hash_of(id_of(status))))
      with_descriptor_of(path, id_of(status), use);
  }

  // A full table ends the search, since libraries may need each other.
  bool is_new(std::uint64_t hash) {
    const PathBuffer& bucket = seen_[hash % seen_.size()];
    std::size_t& size = seen_bytes_[hash % seen_.size()];
    if (size == PATH_MAX || memmem(bucket.data(), size, &hash, sizeof hash) != nullptr)
      return false;
    std::memcpy(&bucket[size], &hash, sizeof hash);
    size += sizeof hash;
    return true;
  }

  std::string_view library_path_;
  std::string_view preloads_;
  std::string_view programs_origin_;
  LoaderCache cache_;
  FoundLibraries found_;
  std::array<PathBuffer, 4> seen_;  // the hashes of up to 2,048 names and files
  std::array<std::size_t, 4> seen_bytes_{};
};

}  // namespace

FoundLibraries refresh_needed_libraries(const char* program, char* const* environment) {
  LibrarySearch search(environment);
  search.follow_program(program);
  return search.found();
}

FoundLibraries refresh_loaded_libraries(const char* name, const char* caller) {
  LibrarySearch search(environ);
  search.follow_dlopen(name, caller);
  return search.found();
}

}  // namespace ferry::image
