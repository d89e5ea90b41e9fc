#include "image/home/real_root.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/local/guarded.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

Result<> make_root(const std::string& root, const FileState& left) {
  FERRY_TRY(local::reach_guarded(local::directory_of(root), ACCESSPERMS));
  const Result<Fd> made = local::make_guarded_directory(root);
  if (!made) return made.error().error_number == EEXIST ? Result<>() : tl::unexpected(made.error());
  const bool has_group = fchown(made->get(), geteuid() == 0 ? left.owner : -1, left.group) == 0;
  const mode_t mode = (left.mode | S_IRWXU) & ALLPERMS & ~(has_group ? 0 : S_IRWXG);
  return fchmod(made->get(), mode) == 0 ? Result<>() : fail_errno("cannot make {}", root);
}

bool lets_in_more(const FileState& here, const FileState& own) {
  const std::uint32_t others = own.mode & S_IRWXO;
  const std::uint32_t group = (here.group == own.group ? own.mode & S_IRWXG : 0) | others << 3U;
  return (here.mode & (S_IRWXG | S_IRWXO) & ~(group | others)) != 0;
}

// An older directory of the user's may be any that the other user could rename.
bool can_be_root(const FileState& here, const FileState& own, Duration job_started) {
  if (identity_of(here) == identity_of(own)) return true;
  const bool is_made_anew = here.owner == geteuid() && here.born >= job_started;
  return (here.owner == own.owner || is_made_anew) && !lets_in_more(here, own);
}

}  // namespace

Result<RealFiles> open_real_root(const std::string& root, const Versions& versions,
                                 Duration job_started) {
  std::vector<FileState> known;
  for (const FileStates* states : {&versions.before, &versions.after}) {
    if (states->contains(".")) known.push_back(states->at("."));
  }
  if (known.empty()) known.push_back({.mode = S_IFDIR | S_IRWXU, .owner = geteuid()});
  if (local::is_absent(root)) FERRY_TRY(make_root(root, known.front()));
  RealFiles real = FERRY_TRY(RealFiles::open(root));
  const FileState here = FERRY_TRY(real.stat(".")).value_or(FileState());
  const auto fits = [&](const FileState& own) { return can_be_root(here, own, job_started); };
  if (!real.is_exposed() || std::ranges::any_of(known, fits)) return real;
  return fail(
      "{} is not the directory that the job had, and another user can have put it there: it has "
      "the owner {}, the group {} and the mode {:o}, and the job's had {}, {} and {:o}; put that "
      "one back, or move this one away",
      root, here.owner, here.group, here.mode & ALLPERMS, known.front().owner, known.front().group,
      known.front().mode & ALLPERMS);
}

}  // namespace ferry::image::home
