#include "agent/health/resident_code.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "image/path_text.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::agent {
namespace {

constexpr int populate_by_reading = 22;  // the headers of older systems lack it

bool is_code_or_constants(const image::SmapsEntry& entry) {
  return entry.name.starts_with('/') && entry.permissions.starts_with("r-") && !entry.shared();
}

bool is_of_ferry(const image::SmapsEntry& entry) {
  const std::string name = image::last_name_of(std::string(entry.name));
  return name.starts_with("libferry") || name == "ferry-keeper";
}

void hold_pages(void* start, std::size_t size) {
  if (mlock(start, size) != 0) madvise(start, size, populate_by_reading);
}

// The agent's mapping holds the very pages that the rank's would read. It is never unmapped.
void hold_pages_of(int pid, const image::SmapsEntry& entry) {
  const Result<Fd> file = open_file(image::seen_by(pid, entry.name), O_RDONLY | O_NONBLOCK);
  if (!file) return;
  void* const start = mmap(nullptr, entry.range.size, PROT_READ, MAP_PRIVATE, file->get(),
                           static_cast<off_t>(entry.offset));
  if (start != MAP_FAILED) hold_pages(start, entry.range.size);
}

}  // namespace

// The ranks' part comes first, since it is small enough for any limit.
void keep_code_resident(std::span<const int> pids) {
  static std::mutex mutex;
  static std::set<std::pair<std::string, std::uint64_t>> held;  // by path and offset
  const auto is_new = [](const image::SmapsEntry& entry) {
    const std::scoped_lock lock(mutex);
    return held.emplace(entry.name, entry.offset).second;
  };
  for (const int pid : pids) {
    const std::string maps = image::read_proc(pid, "maps").value_or("");
    for (const image::SmapsEntry& entry : image::parse_smaps(maps)) {
      if (is_code_or_constants(entry) && is_of_ferry(entry) && is_new(entry))
        hold_pages_of(pid, entry);
    }
  }
  const std::string maps = image::read_proc(getpid(), "maps").value_or("");
  for (const image::SmapsEntry& entry : image::parse_smaps(maps)) {
    if (is_code_or_constants(entry) && is_new(entry))
      hold_pages(reinterpret_cast<void*>(entry.range.start), entry.range.size);
  }
}

}  // namespace ferry::agent
