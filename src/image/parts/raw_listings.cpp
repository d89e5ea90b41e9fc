#include "image/parts/raw_listings.h"

#include <fcntl.h>
#include <linux/magic.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/hang_watch.h"
#include "base/random.h"
#include "image/file_ids/listing_order.h"
#include "image/files/listing_order.h"
#include "image/keeper/static_programs.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

using Names = std::vector<std::string_view>;

// The copies of each directory's entries are in the order of the source's kernel.
std::optional<std::string> find_reordered(int pid, std::span<const local::CopiedFile> copied) {
  std::map<std::string_view, Names> directories;
  for (const local::CopiedFile& file : copied) {
    const std::string_view path = file.path;
    const std::size_t slash = path.rfind('/');
    directories[path.substr(0, slash)].push_back(path.substr(slash + 1));
  }
  for (const local::CopiedFile& file : copied) {
    const auto names = directories.find(file.path);
    if (names != directories.end() && names->second.size() > 1 &&
        has_other_order(seen_by(pid, file.path), names->second))
      return file.path;
  }
  return std::nullopt;
}

// The name is one that the next arrival removes. A root in which nothing can be made is left to the
// checks that come with the files.
bool would_have_other_order(const local::ListingSample& sample) {
  const WorkingAt working(sample.root);
  std::string parent = sample.root;
  while (parent != local::directory_of(parent) && !local::status_at(AT_FDCWD, parent))
    parent = local::directory_of(parent);
  if (file_system_at(parent) != EXT4_SUPER_MAGIC) return false;
  const std::string trial =
      fmt::format("{}/{}{:016x}", parent, local::store_prefix, random_number());
  if (mkdir(trial.c_str(), S_IRWXU) != 0) return false;
  for (const std::string& name : sample.names)
    mknod(local::joined(trial, local::last_name_of(name)).c_str(), S_IFREG, 0);
  const bool differs = has_other_order(trial, Names(sample.names.begin(), sample.names.end()));
  std::error_code ignored;
  std::filesystem::remove_all(trial, ignored);
  return differs;
}

Result<> refuse(const std::string& program, std::string_view directory,
                const AcceptedLosses& accepted) {
  return accepted.check(Loss::listing_order,
                        "it has run {}, which counts as a static program or calls getdents, and "
                        "would find the names in {} in another order at the destination",
                        program, directory);
}

}  // namespace

std::optional<std::string> find_raw_lister(std::span<const int> pids,
                                           const AcceptedLosses& accepted) {
  if (accepted.has(Loss::listing_order)) return std::nullopt;
  for (const int pid : pids) {
    if (const auto noted = read_link(seen_by(pid, raw_lister_path))) return *noted;
  }
  return std::nullopt;
}

Result<> forecast_raw_listings(const Process::State& rank, const AcceptedLosses& accepted) {
  const auto program = find_raw_lister(std::array{rank.kept->keeper_pid()}, accepted);
  if (!program) return {};
  const auto is_ext4 = [](const Mount& mount) {
    return mount.is_writable && mount.type.starts_with("ext");
  };
  if (std::ranges::none_of(rank.first_mounts, is_ext4)) return {};
  return refuse(*program, "any directory that travels to another ext4 disk", accepted);
}

Result<> try_raw_listings(const std::string& program, std::span<const local::ListingSample> samples,
                          const AcceptedLosses& accepted) {
  const auto reordered = std::ranges::find_if(samples, would_have_other_order);
  return reordered == samples.end() ? Result<>() : refuse(program, reordered->directory, accepted);
}

Result<> check_raw_listings(const Process::State& rank, std::span<const local::CopiedFile> copied,
                            const std::function<std::optional<std::string>()>& find_go_code) {
  if (copied.empty() || rank.accepted.has(Loss::listing_order)) return {};
  const int pid = rank.kept->pid();
  auto program = find_raw_lister(std::array{pid}, rank.accepted);
  if (!program) program = find_go_code();
  const auto directory = program ? find_reordered(pid, copied) : std::nullopt;
  return directory ? refuse(*program, *directory, rank.accepted) : Result<>();
}

std::string warning_of_raw_listings(std::string_view who, int keeper_pid) {
  const Result<std::string> noted = read_link(seen_by(keeper_pid, raw_lister_path));
  if (!noted || access(seen_by(keeper_pid, listing_order_path).c_str(), F_OK) != 0) return "";
  return fmt::format(
      "ferry: {} has run {}, which counts as a static program or calls getdents. After the rank's "
      "move, "
      "such a program may list a local directory in another order; if the job does not depend on "
      "that, give `ferry run --accept listing-order`\n",
      who, *noted);
}

}  // namespace ferry::image
