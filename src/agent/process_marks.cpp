#include "agent/process_marks.h"

#include <filesystem>
#include <set>

#include "base/text.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

// A process makes its marks when a job begins. At that time it holds few descriptors besides its
// callers' sockets.
constexpr std::size_t descriptors_searched_max = 4096;

std::optional<std::string> memfd_name_in(std::string_view link) {
  constexpr std::string_view start = "/memfd:";
  constexpr std::string_view end = " (deleted)";
  if (!link.starts_with(start) || !link.ends_with(end)) return std::nullopt;
  return std::string(link.substr(start.size(), link.size() - start.size() - end.size()));
}

std::set<std::string> marks_of(int pid, std::string_view prefix) {
  std::set<std::string> names;
  std::error_code error;
  fs::directory_iterator entry(image::proc_path(pid, "fd"), error);
  for (std::size_t count = 0;
       !error && entry != fs::directory_iterator() && count < descriptors_searched_max;
       entry.increment(error), ++count) {
    auto name = memfd_name_in(image::read_link(entry->path()).value_or(""));
    if (name && name->starts_with(prefix)) names.insert(*name);
  }
  return names;
}

// The owner of /proc/PID is not used, because any process can make that owner root.
std::optional<uid_t> real_user_of(int pid) {
  const Result<std::string> status = image::read_proc(pid, "status");
  if (!status) return std::nullopt;
  return image::leading_number(image::value_after(*status, "Uid"));
}

}  // namespace

// /proc lists processes and descriptors by number, so an entry that stays is always listed.
Result<std::vector<ProcessMark>> find_process_marks(std::string_view prefix) {
  std::vector<ProcessMark> marks;
  std::error_code error;
  fs::directory_iterator entry("/proc", error);
  for (; !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const auto pid = parse_number<int>(entry->path().filename().native());
    if (!pid) continue;
    for (const std::string& name : marks_of(*pid, prefix)) {
      if (const auto user = real_user_of(*pid)) marks.push_back({*pid, *user, name});
    }
  }
  if (error) return fail("cannot list /proc: {}", error.message());
  return marks;
}

}  // namespace ferry::agent
