#include "agent/hosting/left_files.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/scratch_variable.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

// A directory that cannot be listed is no result that the rank meant to leave.
std::vector<std::filesystem::path> list_left_files(const std::filesystem::path& scratch) {
  namespace fs = std::filesystem;
  std::vector<fs::path> files;
  std::error_code error;
  fs::recursive_directory_iterator entry(scratch, fs::directory_options::skip_permission_denied,
                                         error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    std::error_code gone;
    if (entry->path().filename() == runtime_directory_name) entry.disable_recursion_pending();
    if (fs::is_regular_file(entry->symlink_status(gone)))
      files.push_back(entry->path().lexically_relative(scratch));
  }
  return files;
}

}  // namespace

Result<std::size_t> save_left_files(int keeper_pid, const std::string& scratch,
                                    const std::string& target) {
  const std::filesystem::path from = image::seen_by(keeper_pid, scratch);
  const std::filesystem::path to = image::seen_by(keeper_pid, target);
  const std::vector<std::filesystem::path> files = list_left_files(from);
  if (!files.empty() && mkdir(to.c_str(), S_IRWXU) != 0)
    return fail_errno("cannot make {}", target);
  for (const std::filesystem::path& file : files) {
    std::error_code error;
    std::filesystem::create_directories((to / file).parent_path(), error);
    if (!std::filesystem::copy_file(from / file, to / file, error))
      return fail("cannot copy {} to {}: {}", file.native(), target, error.message());
  }
  return files.size();
}

std::string notice_of_left_files(std::string_view who, const std::string& target,
                                 const Result<std::size_t>& saved) {
  if (!saved) {
    return fmt::format("ferry: {} has left files in ${}, and they are lost: {}\n", who,
                       scratch_variable, saved.error().message);
  }
  if (*saved == 0) return "";
  return fmt::format("ferry: {} has left files in ${}; they are now in {}\n", who, scratch_variable,
                     target);
}

}  // namespace ferry::agent
