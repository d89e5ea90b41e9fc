#include "image/files/client_cache.h"

#include <algorithm>

#include "base/text.h"
#include "base/timeouts/image.h"
#include "image/files/names.h"
#include "image/files/revalidate.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

Duration option_in(std::string_view options, std::string_view label) {
  const std::size_t start = options.find(label);
  if (start == options.npos) return timeouts::default_attribute_cache;
  return std::chrono::seconds(leading_number(options.substr(start + label.size())));
}

}  // namespace

void drop_pages(const std::string& path) {
  Result<Fd> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file) file = open_file(path, O_WRONLY | O_NONBLOCK);
  if (file) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

bool has_client_cache(std::string_view type) {
  return type == "nfs" || type == "nfs4" || type == "fuse" || type.starts_with("fuse.") ||
         type == "beegfs";
}

// A FUSE mount does not show whether its server takes locks. Nor does one of BeeGFS, where by
// default it does not.
Coherence coherence_of(std::string_view mountinfo_line) {
  const auto words =
      words_of(mountinfo_line.substr(std::min(mountinfo_line.find(" - "), mountinfo_line.size())));
  if (words.size() < 3) return {};  // such as "- nfs4 n0:/ rw", where the source may be empty
  const std::string_view type = words[1];
  const auto options = split(words.back(), ",");
  const auto keeps_locks = [](std::string_view option) {
    return option == "localflock" ||
           (option.starts_with("local_lock=") && option != "local_lock=none");
  };
  const bool has_cache = has_client_cache(type);
  return {.of_writes = !has_cache,
          .of_locks = !(has_cache && !type.starts_with("nfs")) &&
                      std::ranges::none_of(options, keeps_locks)};
}

bool is_held_at_server(const File& file) {
  return file.networked && !file.executed &&
         (file.kind == FileKind::named || is_hidden_by_nfs(file.path));
}

Result<Duration> client_cache_lifetime(int pid) {
  const std::string mounts = FERRY_TRY(read_proc(pid, "mounts"));
  Duration lifetime{};
  for (const std::string_view line : lines_of(mounts)) {
    const auto words = words_of(line);  // such as "n0:/ /home nfs4 rw,acregmax=600 0 0"
    if (words.size() <= 3 || !has_client_cache(words[2])) continue;
    lifetime =
        std::max({lifetime, timeouts::attribute_cache_margin + option_in(words[3], "acregmax="),
                  timeouts::attribute_cache_margin + option_in(words[3], "acdirmax=")});
  }
  return lifetime;
}

void revalidate(const std::string& path, std::set<FileId>& done) {
  PathRevalidation(AT_FDCWD, path.c_str(), done).run();
}

void revalidate_paths(const FileList& list) {
  if (client_cache_lifetime(getpid()) == Duration()) return;
  std::set<FileId> done;
  for (const File& file : list.files) {
    if (file.kind == FileKind::named || is_held_at_server(file)) revalidate(file.path, done);
    if (is_held_at_server(file)) drop_pages(file.path);
  }
  for (const HeldDirectory& held : list.held_directories) revalidate(held.file.path, done);
}

}  // namespace ferry::image
