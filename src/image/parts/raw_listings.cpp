#include "image/parts/raw_listings.h"

#include <fcntl.h>
#include <sys/vfs.h>

#include <algorithm>
#include <map>
#include <unordered_set>

#include "image/files/listing_order.h"
#include "image/keeper/static_programs.h"
#include "image/local/status.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

using Names = std::vector<std::string_view>;

bool has_other_order(const std::string& path, const Names& at_source) {
  Result<Fd> directory = open_file(path, O_RDONLY | O_DIRECTORY | O_NOATIME);
  if (!directory) directory = open_file(path, O_RDONLY | O_DIRECTORY);
  if (struct statfs disk{};
      !directory || fstatfs(directory->get(), &disk) != 0 || disk.f_type != EXT4_SUPER_MAGIC)
    return false;
  const auto here = local::list_names(directory->get());
  if (!here) return true;
  const std::unordered_set<std::string_view> copies(at_source.begin(), at_source.end());
  auto next = at_source.begin();
  for (const local::Name& name : *here) {
    if (copies.contains(name.text)) next = std::find(next, at_source.end(), name.text);
  }
  return next == at_source.end();
}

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

}  // namespace

Result<> check_raw_listings(const Process::State& rank, std::span<const local::CopiedFile> copied,
                            const std::function<std::optional<std::string>()>& find_go_code) {
  if (copied.empty() || rank.accepted.has(Loss::listing_order)) return {};
  const int pid = rank.kept->pid();
  const Result<std::string> noted = read_link(seen_by(pid, keeper::raw_lister_path));
  const std::optional<std::string> lister = noted ? *noted : find_go_code();
  if (!lister) return {};
  const std::optional<std::string> directory = find_reordered(pid, copied);
  if (!directory) return {};
  return rank.accepted.check(
      Loss::listing_order,
      "it has run {}, which counts as a static program or calls getdents, and "
      "would find the names in {} in another order at the destination",
      *lister, *directory);
}

std::string warning_of_raw_listings(std::string_view who, int keeper_pid) {
  const Result<std::string> noted = read_link(seen_by(keeper_pid, keeper::raw_lister_path));
  if (!noted || access(seen_by(keeper_pid, listing_order_path).c_str(), F_OK) != 0) return "";
  return fmt::format(
      "ferry: {} has run {}, which counts as a static program or calls getdents. After the rank's "
      "move, "
      "such a program may list a local directory in another order; if the job does not depend on "
      "that, give `ferry run --accept listing-order`\n",
      who, *noted);
}

}  // namespace ferry::image
