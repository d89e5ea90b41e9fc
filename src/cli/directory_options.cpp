#include "cli/directory_options.h"

#include <algorithm>
#include <filesystem>

namespace ferry::cli {
namespace {

Result<> make_absolute(const char* option, std::vector<std::string>& paths) {
  for (std::string& path : paths) {
    if (path.empty()) return fail("{} is empty; give a directory", option);
    std::error_code error;
    const std::filesystem::path absolute = std::filesystem::absolute(path, error);
    if (error) return fail("cannot tell where {} {} is; give an absolute path", option, path);
    path = absolute.lexically_normal();
    if (path.size() > 1 && path.ends_with('/')) path.pop_back();
  }
  return {};
}

}  // namespace

void declare_directory_options(Syntax& syntax, DeclaredDirectories& given) {
  // Makes a directory travel that the search cannot find; no gain in speed. None by default, since
  // the search finds an ordinary user's. Give it when a refusal asks. See journal/local-store.md.
  syntax.option("--local-dir", "DIR", given.local,
                "This directory is on each node's own disk, and travels with the ranks");
  // Saves the time and room for that directory's files. None by default, since the ranks can no
  // longer write there. Give it for large input that every node has. See
  // journal/read-only-input.md.
  syntax.option(
      "--same-everywhere", "DIR", given.same_everywhere,
      "This directory is equal on all nodes, or the job does not use it. It stays behind, "
      "and the ranks can only read it");
}

Result<DeclaredDirectories> checked_directories(DeclaredDirectories given) {
  FERRY_TRY(make_absolute("--local-dir", given.local));
  FERRY_TRY(make_absolute("--same-everywhere", given.same_everywhere));
  for (const std::string& path : given.local) {
    if (path == "/") return fail("--local-dir cannot be /; name the directories that the job uses");
    if (std::ranges::count(given.same_everywhere, path) > 0)
      return fail("{} is given to both --local-dir and --same-everywhere; drop one", path);
  }
  return given;
}

}  // namespace ferry::cli
