#include "image/files/exited_files.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "base/kernel_time.h"
#include "base/timeouts/image.h"
#include "image/files/mounts.h"
#include "image/files/notes.h"
#include "image/files/sync.h"
#include "image/files/written_file_systems.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

bool is_known_file_server(dev_t device, const Mounts& servers) {
  const std::string number = fmt::format("{}:{}", major(device), minor(device));
  return std::ranges::count(servers, number, &Mount::device) > 0;
}

// What it has written on that file system, as far as the notes still have it, and then the top.
std::vector<File> samples_below(const std::string& top, const std::string& notes) {
  constexpr std::size_t files_max = 4;
  std::vector<File> samples;
  struct stat directory{};
  if (stat(top.c_str(), &directory) != 0) return samples;
  for (const auto& note : list_directory(notes).value_or(FilePaths())) {
    if (samples.size() == files_max) break;
    const std::string path = is_network_note(note.native()) ? read_link(note).value_or("") : "";
    struct stat status{};
    if (is_within(path, top) && lstat(path.c_str(), &status) == 0 &&
        status.st_dev == directory.st_dev)
      samples.push_back(file_from(path, status));
  }
  samples.push_back(file_from(top, directory));
  return samples;
}

// Disks from one image have equal times of change, except where the rank has been at work. The top
// counts only if nothing shows any work, as when the rank has opened its input for update.
std::vector<ServedFile> describe_work(const std::string& top, std::vector<File> samples,
                                      const std::string& notes) {
  const std::string note = fmt::format("{}/{:x}{}", notes, note_hash(top), first_write_note_suffix);
  struct stat status{};
  if (lstat(note.c_str(), &status) == 0) samples.push_back({read_link(note).value_or(top)});
  const Duration oldest = to_duration(status.st_mtim) - timeouts::busy_directory_age_max;
  std::vector<ServedFile> work;
  for (const File& sample : samples) {
    ServedFile served = describe_served(getpid(), sample.path, oldest);
    served.others.push_back({served.directory_changed, served.directory.path});
    std::erase_if(served.others, [&](const ChangeTime& each) { return each.time < oldest; });
    if (!served.others.empty()) work.push_back(std::move(served));
  }
  if (work.empty()) work.push_back(describe_served(getpid(), top));  // has its own time too
  return work;
}

// A file system of a kind that ferry does not know, such as FUSE, may be this host's own.
Result<> add_unknown_kinds(const std::string& notes, FileList& local) {
  const Mounts servers = network_mounts(FERRY_TRY(read_mounts(getpid())));
  for (const std::string& top : FERRY_TRY(noted_file_systems(notes))) {
    const std::vector<File> samples = samples_below(top, notes);
    if (samples.empty() || is_known_file_server(samples.front().device, servers) ||
        std::ranges::count(local.files, samples.front().device, &File::device) > 0)
      continue;
    local.files.emplace_back(samples.front()).networked = true;
    std::ranges::move(describe_work(top, samples, notes), std::back_inserter(local.served));
  }
  return {};
}

}  // namespace

Fd hold_notes(int keeper_pid) {
  return Fd(open(seen_by(keeper_pid, notes_directory).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

Result<> sync_exited_files(const Fd& notes, const std::string& working_directory, FileList& local) {
  std::set<std::string> file_systems = FERRY_TRY(noted_file_systems(path_to(notes.get())));
  file_systems.insert(working_directory);
  FERRY_TRY(sync_file_systems(file_systems));
  local.boot_id = boot_id();
  return add_unknown_kinds(path_to(notes.get()), local);
}

std::vector<std::uint64_t> devices_seen_here(const FileList& local) {
  std::vector<std::uint64_t> devices;
  const auto is_equal_here = [](const ChangeTime& each) {
    return time_of_change(each.path) == each.time;
  };
  for (const ServedFile& served : local.served) {
    if (!served.directory.networked || std::ranges::any_of(served.others, is_equal_here))
      devices.push_back(served.directory.device);
  }
  return devices;
}

}  // namespace ferry::image
