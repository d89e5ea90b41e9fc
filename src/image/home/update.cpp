#include "image/home/update.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/log.h"
#include "image/files/file.h"
#include "image/files/sync.h"
#include "image/home/apply.h"
#include "image/home/clones.h"
#include "image/home/free_room.h"
#include "image/home/open_way.h"
#include "image/home/own_copies.h"
#include "image/home/real_root.h"
#include "image/home/single_file.h"
#include "image/local/guarded.h"
#include "image/local/tree_sender.h"
#include "image/wire.h"

namespace ferry::image::home {
namespace {

using Kind = Step::Kind;

// Another process may change a file between the plan and its step. The next plan keeps both.
constexpr int plans_max = 3;

bool needs_file(const Step& step) {
  return step.kind == Kind::put || step.kind == Kind::rewrite;
}

// The first call tells a slow disk from one that hangs, but leaves write errors for others to find.
// The descriptor is older than the plan, so its sync reports an error that another has seen since.
Result<> sync_file_system(const RealFiles& real) {
  FERRY_TRY(sync_mount_points({real.root()}));
  return syncfs(real.top()) == 0 ? Result<>() : fail_errno("cannot sync {}", real.root());
}

// The last look before the only other copy goes.
bool has_all_names(const Plan& plan, const RealFiles& real) {
  return std::ranges::all_of(plan.steps, [&](const Step& step) {
    return !needs_file(step) || real.stat(step.path).value_or(std::nullopt);
  });
}

// Lists files on which a return is about to work, for the next one in case this is cut short.
class WorkList {
 public:
  WorkList(const std::string& root, std::string_view kind, const std::string& tag)
      : path_(fmt::format("{}/{}{}-{:016x}", root, local::store_prefix, kind,
                          digest_of(as_bytes(tag)))) {}

  std::set<Identity> read() const {
    const auto listed =
        decode<std::vector<Identity>>(as_bytes(local::read_guarded(path_).value_or("")));
    return listed ? std::set(listed->begin(), listed->end()) : std::set<Identity>();
  }

  // It is synced with the staged files.
  Result<> add(std::set<Identity> files) const {
    std::set<Identity> all = read();
    const std::size_t known = all.size();
    all.merge(files);
    if (all.size() == known) return {};
    const Fd file = FERRY_TRY(local::open_guarded(path_, O_WRONLY | O_CREAT | O_TRUNC));
    return write_all(file.get(), encode(std::vector(all.begin(), all.end())));
  }

  bool remove() const { return local::unlink_guarded(path_); }

 private:
  std::string path_;
};

// A rewrite in place is not all or nothing, and a mixed file must not pass for somebody's work.
std::set<Identity> rewritten_by(const Plan& plan) {
  std::set<Identity> files;
  for (const Step& step : plan.steps) {
    if (step.kind == Kind::rewrite && step.seen) files.insert(identity_of(*step.seen));
  }
  return files;
}

// How many of the first steps must be taken before the plan's files fit. None if they never do.
std::optional<std::size_t> steps_that_make_room(const Plan& plan, const Versions& versions,
                                                const RealFiles& real) {
  struct statvfs disk{};
  if (fstatvfs(real.top(), &disk) != 0 || disk.f_blocks == 0) return 0;
  std::uint64_t free_bytes = (real.user() == 0 ? disk.f_bfree : disk.f_bavail) * disk.f_frsize;
  std::uint64_t free_inodes = disk.f_files == 0 ? UINT32_MAX : disk.f_favail;
  constexpr std::uint64_t staging_inodes = 16;
  const std::uint64_t margin_bytes = staging_inodes * disk.f_frsize;
  std::uint64_t needed_bytes = 0;
  std::set<std::uint64_t> counted;
  for (const Step& step : plan.steps) {
    if (needs_file(step) && counted.insert(versions.after.at(step.source).inode).second)
      needed_bytes += versions.details.at(step.source).allocated_bytes;
  }
  const bool has_choice =
      !plan.saved_in.empty() || std::ranges::count(plan.steps, Kind::remove, &Step::kind) > 0;
  if (has_choice && needed_bytes > 0 && needed_bytes + margin_bytes <= free_bytes) {
    free_bytes = room_under_quota(real.top(), needed_bytes + margin_bytes).value_or(free_bytes);
  }
  std::map<std::uint64_t, std::uint32_t> removed_links;
  for (std::size_t count = 0; const Step& step : plan.steps) {
    const bool fits = needed_bytes <= free_bytes && counted.size() + staging_inodes <= free_inodes;
    if (fits && needed_bytes + margin_bytes <= free_bytes) return count;
    // If nothing more can be freed or left out, it is tried without the margin.
    if (needs_file(step))
      return fits && plan.saved_in.empty() ? std::optional(count) : std::nullopt;
    ++count;
    const local::Status status =
        real.status_of(step.kind == Kind::remove ? step.source : step.path);
    if (!step.seen || step.seen->inode != status.id.inode) continue;
    if (++removed_links[status.id.inode] != status.links) continue;
    free_bytes += status.allocated_bytes;
    ++free_inodes;
  }
  return plan.steps.size();
}

// Half of what is free, since the next job needs room too. Files in memory count against its limit.
Room room_for_copies(const std::vector<std::string>& paths, const Versions& versions,
                     const RealFiles& real) {
  constexpr std::uint64_t in_memory_bytes_max = 32 * mebibyte;
  struct statvfs disk{};
  if (fstatvfs(real.top(), &disk) != 0) return {};
  std::uint64_t bytes = 0;
  for (const std::string& path : paths) bytes += 2 * versions.details.at(path).allocated_bytes;
  if (local::is_in_memory(real.top())) bytes = std::min(bytes, in_memory_bytes_max);
  // The trial for a quota takes the room for a moment, and must not fill the disk.
  const std::uint64_t free_bytes = disk.f_blocks == 0 ? bytes : disk.f_bavail * disk.f_frsize;
  bytes = std::min(bytes, free_bytes);
  const std::uint64_t tried_bytes = std::min(bytes, free_bytes / 4 * 3);
  return {room_under_quota(real.top(), tried_bytes).value_or(bytes) / 2,
          disk.f_files == 0 ? UINT32_MAX : disk.f_favail / 2};
}

// A disk that is full, or closed to the user, refuses the write and is sound all the same.
Result<> prove_disk(const RealFiles& real) {
  if (const Result<Staging> staging = Staging::open(real.root()); !staging) {
    const int number = staging.error().error_number;
    if (number != ENOSPC && number != EDQUOT && number != EACCES)
      return tl::unexpected(staging.error());
  }
  return sync_file_system(real);
}

// A later mount would hide what is written beneath a bare mount point.
Result<> check_mounted(const std::string& root, const Versions& versions) {
  const auto left = versions.before.find(".");
  if (versions.first_mount.empty() || left == versions.before.end()) return {};
  // The dot wakes an automounter.
  const std::optional<local::Status> now = local::status_at(AT_FDCWD, root + "/.");
  if (now && identity_of(local::state_of(*now, {}, 0)) == identity_of(left->second)) return {};
  struct statx point{};
  if (statx(AT_FDCWD, (versions.first_mount + "/.").c_str(), 0, 0, &point) == 0 &&
      (point.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)
    return {};
  return fail("the disk that had {} is not mounted at {}; mount it, or another in its place", root,
              versions.first_mount);
}

// A plan that is made again has only the rest, so it does not see the renames that have clashed
// with steps which are done.
void join_renames(std::vector<Clash>& earlier, Plan& plan) {
  for (const Clash& clash : std::exchange(earlier, {})) {
    if (std::ranges::none_of(plan.clashes, [&](const Clash& own) {
          return own.is_renamed && own.path == clash.path;
        }))
      plan.clashes.push_back(clash);
  }
  std::ranges::copy_if(plan.clashes, std::back_inserter(earlier), &Clash::is_renamed);
}

// To the next plan, a file that lacks only its link would look like one that is done.
std::set<Identity> linked_by(const Plan& plan, const Versions& versions, Site site) {
  std::set<Identity> files;  // the group's
  for (const Step& step : plan.steps) {
    const auto detail = versions.details.find(step.path);
    const bool gives_name =
        step.kind == Step::Kind::link || (step.kind == Step::Kind::put && step.source == step.path);
    if (gives_name && detail != versions.details.end() && detail->second.links > 1 &&
        site != Site::foreign)
      files.insert(identity_of(versions.after.at(step.path)));
  }
  return files;
}

// Those of the files whose names are not one file on the node. Any other must keep its inode, to
// which the script may have a link.
std::set<std::uint64_t> still_split(const std::set<Identity>& files, const Versions& versions,
                                    const RealFiles& real) {
  std::map<std::uint64_t, std::uint64_t> nodes_inodes;  // by the group's
  std::set<std::uint64_t> split;
  for (const auto& [path, after] : versions.after) {
    if (!files.contains(identity_of(after))) continue;
    const std::optional<FileState> here = real.stat(path).value_or(std::nullopt);
    if (here && nodes_inodes.emplace(after.inode, here->inode).first->second != here->inode)
      split.insert(after.inode);
  }
  return split;
}

Result<Plan> plan_and_carry_out(const std::string& root, const Versions& versions,
                                Circumstances circumstances, const Supply& supply,
                                bool& needs_steps) {
  const WorkList rewrites(root, "rewrites", circumstances.tag);
  const WorkList links(root, "links", circumstances.tag);
  std::set<Identity> linked = links.read();
  circumstances.half_written.merge(rewrites.read());
  std::vector<Clash> renames;
  for (int attempt = 1;;) {
    const RealFiles real = FERRY_TRY(open_real_root(root, versions, circumstances));
    circumstances.split_inodes.merge(still_split(linked, versions, real));
    Plan plan = FERRY_TRY(make_plan(versions, circumstances, real));
    join_renames(renames, plan);
    needs_steps |= !plan.steps.empty() || !plan.clashes.empty();
    const auto early_steps = supply.needs_room ? steps_that_make_room(plan, versions, real) : 0;
    if (!early_steps && !plan.saved_in.empty()) {
      circumstances.has_room_to_save = false;
      continue;
    }
    Supply listing = supply;
    listing.fetch = [&](const auto& paths, const auto& staging,
                        const auto&) -> Result<std::string> {
      std::string files = FERRY_TRY(!early_steps && has_clones(real)
                                        ? fetch_as_clones(supply, versions, real, paths, staging)
                                        : supply.fetch(paths, staging, {}));
      FERRY_TRY(rewrites.add(rewritten_by(plan)));
      if (!supply.needs_own_copies) return files;
      const auto wanted = files_to_copy(plan, versions, circumstances.job_started);
      const Room room = room_for_copies(wanted.paths, versions, real);
      FERRY_TRY(make_own_copies(files, wanted, versions, room, staging));
      return files;
    };
    linked.merge(linked_by(plan, versions, circumstances.site));
    if (const Result<> listed = links.add(linked); !listed)  // the plan may yet make room
      log_info("files: a return that is cut short may miss a link: {}", listed.error().message);
    const Result<Applied> applied = carry_out(plan, real, listing, early_steps.value_or(0));
    if (applied == Applied::whole) {
      const bool had_links = links.remove();
      if (rewrites.remove() || had_links) FERRY_TRY(sync_file_system(real));
      return plan;
    }
    // As between XFS projects, in an overlay's lower layer, or for a program that runs here.
    const int refusal = applied ? 0 : applied.error().error_number;
    if ((refusal == EXDEV || refusal == ETXTBSY) &&
        std::exchange(circumstances.can_move_files, false))
      continue;
    if (!applied && (!applied.error().transient || attempt == plans_max))
      return tl::unexpected(applied.error());
    if (attempt++ == plans_max) return fail("{} keeps losing the files that come back", root);
    if (applied && circumstances.site == Site::kept) circumstances.site = Site::regained;
  }
}

}  // namespace

Result<Applied> carry_out(const Plan& plan, const RealFiles& real, const Supply& supply,
                          std::size_t early_steps) {
  if (plan.steps.empty()) return prove_disk(real).map([] { return Applied::whole; });
  std::optional<OpenWay> way(std::in_place, real.top(), ".", W_OK | X_OK);
  Applier applier(real);
  const auto take = [&](std::span<const Step> steps) {
    for (const Step& step : steps) {
      applier.take(step);
      supply.at_point("home.step");
    }
  };
  take(std::span(plan.steps).first(early_steps));
  if (early_steps > 0) FERRY_TRY(sync_file_system(real));  // btrfs frees the room only now
  Staging staging = FERRY_TRY(Staging::open(real.root()));
  std::vector<std::string> paths;
  for (const Step& step : plan.steps) {
    if (needs_file(step)) paths.push_back(step.source);
  }
  if (!paths.empty()) {
    const std::string files = FERRY_TRY(supply.fetch(paths, staging.files(), {}));
    FERRY_TRY(applier.use_files_in(files, staging));
    FERRY_TRY(sync_file_system(real));
  }
  supply.at_point("home.staged");
  take(std::span(plan.steps).subspan(early_steps));
  const bool was_wiped = !staging.is_intact();
  staging.remove();
  way.reset();
  const Result<> finished = applier.finish();
  if (was_wiped) return Applied::wiped_meanwhile;
  FERRY_TRY(Result<>(finished));
  FERRY_TRY(sync_file_system(real));
  return has_all_names(plan, real) ? Applied::whole : Applied::wiped_meanwhile;
}

// A disk that fails, and on which nothing is known to be outdated, is like a node that is silent.
Result<Plan> merge_into(const std::string& root, const Versions& versions,
                        const Circumstances& circumstances, const Supply& supply) {
  if (versions.is_file) return merge_single_file(root, versions, circumstances, supply);
  const bool has_output = std::ranges::any_of(versions.before, [&](const auto& entry) {
    return !S_ISDIR(entry.second.mode) && entry.second.changed >= circumstances.job_started;
  });
  bool needs_steps = versions.has_changes || circumstances.site == Site::foreign ||
                     !circumstances.earlier.changed.empty() || !circumstances.earlier.named.empty();
  if (!needs_steps && !has_output && circumstances.site == Site::kept)
    return Plan{.history = circumstances.earlier};
  const Result<> mounted =
      circumstances.site == Site::foreign ? Result<>() : check_mounted(root, versions);
  needs_steps |= !mounted && has_output;
  Result<Plan> plan = mounted.and_then(
      [&] { return plan_and_carry_out(root, versions, circumstances, supply, needs_steps); });
  if (plan || needs_steps) return plan;
  return Plan{.history = circumstances.earlier, .disk_failure = plan.error().message};
}

}  // namespace ferry::image::home
