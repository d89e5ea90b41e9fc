#include "image/home/real_root.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"
#include "image/files/file.h"
#include "image/local/guarded.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

Result<> make_root(const std::string& root, const FileState& left, const Versions& versions) {
  FERRY_TRY(local::reach_guarded(local::directory_of(root), ACCESSPERMS));
  const Result<Fd> made = local::make_guarded_directory(root);
  if (!made) return made.error().error_number == EEXIST ? Result<>() : tl::unexpected(made.error());
  const bool has_group = fchown(made->get(), geteuid() == 0 ? left.owner : -1, left.group) == 0;
  Metadata wanted = FERRY_TRY(local::metadata_at(made->get()));
  wanted.mode = (left.mode | S_IRWXU) & ALLPERMS & ~(has_group ? 0 : S_IRWXG);
  if (const auto detail = versions.details.find("."); detail != versions.details.end())
    wanted.attributes = detail->second.metadata.attributes;
  const AcceptedLosses none;
  std::set<std::string> warnings;
  FERRY_TRY(apply_metadata({path_to(made->get()), root}, wanted, {none, warnings}));
  for (const std::string& warning : warnings) log_warning("files: {}", warning);
  return {};
}

// The bits of the mode by which `here` lets in somebody whom `own` keeps out.
std::uint32_t wider_bits(const FileState& here, const FileState& own) {
  const std::uint32_t others = own.mode & S_IRWXO;
  const std::uint32_t group = (here.group == own.group ? own.mode & S_IRWXG : 0) | others << 3U;
  return here.mode & (S_IRWXG | S_IRWXO) & ~(group | others);
}

// An older directory of the user's may be any that the other user could rename.
bool has_fitting_owner(const FileState& here, const FileState& own, Duration job_started) {
  return here.owner == own.owner || (here.owner == geteuid() && here.born >= job_started);
}

bool can_be_root(const FileState& here, const FileState& own, Duration job_started) {
  return identity_of(here) == identity_of(own) ||
         (has_fitting_owner(here, own, job_started) && wider_bits(here, own) == 0);
}

}  // namespace

Result<RealFiles> open_real_root(const std::string& root, const Versions& versions,
                                 const Circumstances& given) {
  const Duration job_started = given.job_started;
  std::vector<FileState> known;
  for (const FileStates* states : {&versions.before, &versions.after}) {
    if (states->contains(".")) known.push_back(states->at("."));
  }
  if (known.empty()) known.push_back({.mode = S_IFDIR | S_IRWXU, .owner = geteuid()});
  if (local::is_absent(root)) FERRY_TRY(make_root(root, known.front(), versions));
  RealFiles real = FERRY_TRY(RealFiles::open(root));
  const FileState here = FERRY_TRY(real.stat(".")).value_or(FileState());
  const auto fits = [&](const FileState& own) { return can_be_root(here, own, job_started); };
  if (!real.is_exposed() || std::ranges::any_of(known, fits)) return real;
  // Another node's directory, or a new one, had no reason to match. It is closed as far as needed.
  const FileState& own = known.front();
  if ((given.site == Site::foreign || here.born >= job_started) &&
      has_fitting_owner(here, own, job_started) &&
      chmod(path_to(real.top()).c_str(), here.mode & ALLPERMS & ~wider_bits(here, own)) == 0)
    return real;
  return fail(
      "{} is not the directory that the job had, and another user can have put it there: it has "
      "the owner {}, the group {} and the mode {:o}, and the job's had {}, {} and {:o}; put that "
      "one back, or give this one the same rights if it is the right one",
      root, here.owner, here.group, here.mode & ALLPERMS, own.owner, own.group,
      own.mode & ALLPERMS);
}

}  // namespace ferry::image::home
