#include "image/files/bystanders.h"

#include <fmt/format.h>

#include <filesystem>
#include <set>

#include "image/files/closed.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t names_max = 256;
constexpr std::size_t names_shown_max = 3;

}  // namespace

Bystanders list_bystanders(int pid, const std::string& folder, const FileList& travelling) {
  const std::string source = seen_by(pid, folder);
  struct stat status{};
  if (folder.starts_with(scratch_mount) || is_networked(source) ||
      stat(source.c_str(), &status) != 0)
    return {};
  Bystanders found{{.path = folder, .stamp = stamp_of(status), .device = status.st_dev}};
  std::set<fs::path> known(travelling.folders.begin(), travelling.folders.end());
  for (const File& file : travelling.files) known.insert(file.path);
  std::error_code error;
  fs::directory_iterator entry(source, error);
  for (; !error && entry != decltype(entry)() && found.names.size() < names_max;
       entry.increment(error)) {
    const fs::path path = folder / entry->path().filename();
    if (!known.contains(path) && !is_cache(path.native() + "/"))
      found.names.push_back(path.filename());
  }
  return found;
}

std::string describe_missing(const Bystanders& bystanders, const FileList& travelling) {
  if (bystanders.names.empty() || is_seen_here(bystanders.folder, travelling)) return "";
  const fs::path folder = bystanders.folder.path;
  std::vector<std::string> missing = bystanders.names;
  std::erase_if(missing, [&](const std::string& name) {
    struct stat status{};
    return lstat((folder / name).c_str(), &status) == 0;
  });
  if (missing.empty()) return "";
  std::ranges::sort(missing);
  const bool more = missing.size() > names_shown_max;
  missing.resize(std::min(missing.size(), names_shown_max));
  return fmt::format(
      "the destination lacks {}{} in {}, which the rank is not known to use and does not take "
      "along",
      fmt::join(missing, ", "), more ? " and more" : "", folder.native());
}

}  // namespace ferry::image
