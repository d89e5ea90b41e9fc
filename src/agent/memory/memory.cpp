#include "agent/memory/memory.h"

#include <sys/stat.h>

#include <algorithm>
#include <limits>

#include "base/fd.h"
#include "base/text.h"
#include "image/memory/ranges.h"
#include "image/proc.h"
#include "image/trace/stub.h"

namespace ferry::agent {
namespace {

constexpr std::uint64_t unlimited = std::numeric_limits<std::uint64_t>::max();

// The number after the word `key` in a file. With no key, the file's first word.
std::optional<std::uint64_t> read_number(const std::string& path, std::string_view key = {}) {
  const std::string text = read_file(path).value_or("");
  const auto words = split(text, " \t\n");
  auto word = key.empty() ? words.begin() : std::ranges::find(words, key);
  if (!key.empty() && word != words.end()) ++word;
  return word == words.end() ? std::nullopt : parse_number<std::uint64_t>(*word);
}

struct Hierarchy {
  std::string_view marker;  // in /proc/self/cgroup, before the group's path
  const char* mount;
  const char* limit;
  const char* usage;
  const char* peak;
  const char* shared;
  std::array<const char*, 2> reclaimable;
};

constexpr std::array<Hierarchy, 2> hierarchies = {{
    {"::",
     "/sys/fs/cgroup",
     "/memory.max",
     "/memory.current",
     "/memory.peak",
     "shmem",
     {"active_file", "inactive_file"}},
    {":memory:",
     "/sys/fs/cgroup/memory",
     "/memory.limit_in_bytes",
     "/memory.usage_in_bytes",
     "/memory.max_usage_in_bytes",
     "total_shmem",
     {"total_active_file", "total_inactive_file"}},
}};

std::uint64_t left_in_group(const Hierarchy& hierarchy, const std::string& directory) {
  const auto limit = read_number(directory + hierarchy.limit);
  // Cgroup v1 shows "no limit" as nearly 2^63.
  if (!limit || *limit > unlimited / 4) return unlimited;
  std::uint64_t used = read_number(directory + hierarchy.usage).value_or(0);
  for (const char* cache : hierarchy.reclaimable) {
    used -= std::min(used, read_number(directory + "/memory.stat", cache).value_or(0));
  }
  return *limit - std::min(*limit, used);
}

// From the top down. A batch system may set its limit on any group above ours.
template <class Visit>
void for_each_group(const std::string& root, Visit visit) {
  const std::string groups = read_file(root + "/proc/self/cgroup").value_or("");
  for (const std::string_view line : split(groups, "\n")) {
    for (const Hierarchy& hierarchy : hierarchies) {
      const std::size_t at = line.find(hierarchy.marker);
      if (at == line.npos) continue;
      std::string directory = root + hierarchy.mount;
      visit(hierarchy, directory);
      for (const std::string_view name : split(line.substr(at + hierarchy.marker.size()), "/"))
        visit(hierarchy, directory.append("/").append(name));
    }
  }
}

}  // namespace

std::uint64_t available_memory_bytes(const std::string& root) {
  std::uint64_t left = machine_available_bytes(root);
  for_each_group(root, [&](const Hierarchy& hierarchy, const std::string& directory) {
    left = std::min(left, left_in_group(hierarchy, directory));
  });
  return left;
}

std::uint64_t machine_available_bytes(const std::string& root) {
  const auto kibibytes = read_number(root + "/proc/meminfo", "MemAvailable:");
  return kibibytes ? *kibibytes * kibibyte : unlimited;
}

std::uint64_t memory_capacity_bytes() {
  std::uint64_t bytes = read_number("/proc/meminfo", "MemTotal:").value_or(0) * kibibyte;
  for_each_group("", [&](const Hierarchy& hierarchy, const std::string& directory) {
    bytes = std::min(bytes, read_number(directory + hierarchy.limit).value_or(unlimited));
  });
  return bytes;
}

// Cgroup v1 has the file in its root too, but charges nothing there.
std::uint64_t past_use_bound_bytes(bool is_polled) {
  if (is_polled) return slurm_memory_limit_bytes().value_or(memory_capacity_bytes());
  std::uint64_t bytes = memory_capacity_bytes();
  for_each_group("", [&](const Hierarchy& hierarchy, const std::string& directory) {
    if (directory != hierarchy.mount)
      bytes = std::min(bytes, read_number(directory + hierarchy.peak).value_or(unlimited));
  });
  return bytes;
}

std::int64_t huge_pages_freed() {
  const std::uint64_t in_use = read_number("/proc/meminfo", "AnonHugePages:").value_or(0) *
                               kibibyte / image::huge_page_bytes;
  const std::uint64_t made = read_number("/proc/vmstat", "thp_fault_alloc").value_or(0) +
                             read_number("/proc/vmstat", "thp_collapse_alloc").value_or(0);
  return static_cast<std::int64_t>(made - in_use);
}

std::uint64_t read_fault_bytes(const std::string& root) {
  const std::string top = root + "/sys/kernel/mm/transparent_hugepage";
  const auto is_set = [](const std::string& directory, std::string_view choice) {
    return read_file(directory + "/enabled").value_or("").find(choice) != std::string::npos;
  };
  std::uint64_t bytes = image::huge_page_bytes / 2;
  for (; bytes > image::page_bytes; bytes /= 2) {
    const std::string size = fmt::format("{}/hugepages-{}kB", top, bytes / kibibyte);
    if (is_set(size, "[always]") || (is_set(size, "[inherit]") && is_set(top, "[always]"))) break;
  }
  return bytes;
}

std::uint64_t limited_group() {
  struct stat status{};
  for_each_group("", [&](const Hierarchy& hierarchy, const std::string& directory) {
    if (left_in_group(hierarchy, directory) != unlimited) stat(directory.c_str(), &status);
  });
  return status.st_ino;
}

std::uint64_t shared_bytes_of_limited_group() {
  std::uint64_t bytes = 0;
  for_each_group("", [&](const Hierarchy& hierarchy, const std::string& directory) {
    if (read_number(directory + hierarchy.limit).value_or(unlimited) <= unlimited / 4)
      bytes = read_number(directory + "/memory.stat", hierarchy.shared).value_or(0);
  });
  return bytes;
}

std::vector<OuterLimit> outer_limits() {
  std::vector<OuterLimit> limits;
  for_each_group("", [&](const Hierarchy& hierarchy, const std::string& directory) {
    const std::uint64_t bytes = left_in_group(hierarchy, directory);
    if (struct stat group{}; bytes != unlimited && stat(directory.c_str(), &group) == 0)
      limits.push_back({group.st_ino, bytes});
  });
  if (limits.size() > 1) limits.pop_back();
  for (; limits.size() > outer_limits_max; limits.pop_back()) {
    std::uint64_t& above = limits[limits.size() - 2].available_bytes;
    above = std::min(above, limits.back().available_bytes);
  }
  return limits;
}

// Slurm's zero means all that the node has.
std::optional<std::uint64_t> slurm_memory_limit_bytes() {
  const auto number = [](const char* name) {
    const char* value = std::getenv(name);
    return parse_number<std::uint64_t>(value != nullptr ? value : "").value_or(0);
  };
  const auto limit = [&](const char* per_node, const char* per_cpu) {
    return number(per_node) > 0 ? number(per_node) : number(per_cpu) * number("SLURM_CPUS_ON_NODE");
  };
  std::uint64_t mebibytes = limit("FERRY_SLURM_MEM_PER_NODE", "FERRY_SLURM_MEM_PER_CPU");
  if (mebibytes == 0) mebibytes = limit("SLURM_MEM_PER_NODE", "SLURM_MEM_PER_CPU");
  return mebibytes > 0 ? std::optional(mebibytes * mebibyte) : std::nullopt;
}

ProcessSize size_of_process(int pid) {
  const std::string status = image::read_proc(pid, "status").value_or("");
  const auto bytes = [&](std::string_view label) {
    return image::leading_number(image::value_after(status, label)) * kibibyte;
  };
  const auto pids = image::words_of(image::value_after(status, "NSpid"));
  return {bytes("VmRSS"), bytes("RssAnon"), bytes("RssShmem"),
          bytes("VmHWM"), bytes("VmSwap"),  pids.empty() ? 0 : image::leading_number(pids.back())};
}

std::uint64_t private_memory_bytes(int pid) {
  return size_of_process(pid).private_bytes;
}

}  // namespace ferry::agent
