#include "image/local/arrival.h"

#include <fcntl.h>
#include <unistd.h>

#include <list>

#include "base/check.h"
#include "base/hang_watch.h"
#include "base/log.h"
#include "image/files/nameless.h"
#include "image/local/closed_view.h"
#include "image/local/covers.h"
#include "image/local/credentials.h"
#include "image/local/disk_room.h"
#include "image/local/draft_room.h"
#include "image/local/empty_copies.h"
#include "image/local/guarded.h"
#include "image/local/in_time.h"
#include "image/local/left_stores.h"
#include "image/local/mounted_directories.h"
#include "image/local/neighbours.h"
#include "image/local/new_root.h"
#include "image/local/outside_roots.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"
#include "image/local/spool.h"
#include "image/local/table_room.h"
#include "image/local/tree_sender.h"
#include "image/local/unused_disks.h"
#include "image/local/view.h"
#include "image/local/view_upkeep.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

// Its own files and directories, and those with which it probes the order of listings.
constexpr std::uint64_t inodes_of_a_store = 20;

// The root may be missing, until its store is made.
Result<Fd> open_nearest(const std::string& path) {
  Result<Fd> opened = open_file(path, O_PATH);
  return is_missing(opened) && path != "/" ? open_nearest(directory_of(path)) : std::move(opened);
}

// The source has looked for the trial stores once its next plan comes.
Result<Plan> receive_plan(Stream& stream) {
  Result<Plan> plan = receive_message<Plan>(stream);
  if (!plan || (plan->may_be_served.empty() && plan->neighbours.empty())) return plan;
  std::vector<std::string> trials;
  for (const std::string& root : plan->may_be_served) {
    if (const Result<std::string> trial = in_time([root] { return make_trial_store(root); }))
      trials.push_back(*trial);
  }
  std::vector<Findings::Neighbour> present;
  for (const std::string& path : plan->neighbours) {
    if (const auto bytes = in_time([path] { return room_beside(path); }))
      present.push_back({path, *bytes});
  }
  plan = send_message(stream, Findings{trials, present}).and_then([&] {
    return receive_message<Plan>(stream);
  });
  for (const std::string& trial : trials)
    works_in_time([trial] { return rmdir(trial.c_str()) == 0; });
  return plan;
}

Result<> check_root_suits(const RootPlan& root, const StoreSite& site, const Plan& plan) {
  if (site.is_hidden) return {};
  const WorkingAt working(root.path);
  FERRY_TRY(check_links(root, plan.accepted));
  if (const RootPlan* const other = find_overlapping(root, plan.roots))
    return fail(
        "its files are in {} and in {}, and at the destination a link leads from one into the "
        "other; leave one out with --same-everywhere",
        root.path, other->path);
  const Fd directory = FERRY_TRY(open_nearest(site.directory));
  if (root.is_unused || !root.may_execute || nameless_needs_at(path_to(directory.get())).executable)
    return {};
  return plan.accepted.check(
      Loss::mounts, "it may run programs from {}, and the destination has {} mounted noexec",
      root.path, site.directory);
}

}  // namespace

struct Arrival::State {
  Scope scope;
  std::function<std::uint64_t()> free_memory;
  std::optional<Plan> plan;      // of the last pass
  std::vector<StoreSite> sites;  // one for each of the plan's roots
  std::list<NewRoot> roots;      // likewise
  std::optional<std::vector<Bind>> binds;
  std::shared_ptr<ViewUpkeep> upkeep;
  std::set<std::string> warnings;
  std::uint64_t memory_bytes = 0;
  std::shared_ptr<EmptyCopies> empty = std::make_shared<EmptyCopies>();
  std::map<std::string, FileId> aliased;  // the file that each alias of one is to show
  bool is_committed = false;
  std::uint32_t later_waves = 0;  // whose files are in the store
  bool is_wave_half_stored = false;

  // An inner root goes first, so that the directories which were made for both can go.
  ~State() {
    std::vector<StoredRoot> made = is_committed ? std::vector<StoredRoot>() : stored_roots();
    while (!roots.empty()) roots.pop_back();
    std::erase_if(made, [](const StoredRoot& root) { return !is_absent(root.directory); });
    if (!made.empty()) tell(StoreEvent::removed, made);
  }

  std::vector<StoredRoot> stored_roots() {
    std::vector<StoredRoot> stored;
    for (NewRoot& root : roots) stored.push_back(root.stored());
    return stored;
  }

  void tell(StoreEvent event, const std::vector<StoredRoot>& stored) const {
    if (scope.on_store_event) scope.on_store_event(event, scope.copy, stored);
  }

  // What earlier arrivals have left goes before the room is measured.
  Result<> look_at_roots(const Plan& first) {
    if (first.roots.empty()) return {};
    sites = FERRY_TRY(choose_sites(first, scope, SiteProbe::trial_store));
    for (const StoreSite& site : sites) remove_unfinished_stores(site.directory);
    return {};
  }

  Result<> check_roots_suit(const Plan& next) const {
    if (next.roots.size() != sites.size()) return fail("the source has changed its roots");
    for (std::size_t index = 0; const RootPlan& root : next.roots) {
      const StoreSite& site = sites[index++];
      if (site.is_hidden && !root.is_unused)
        return fail_transient("it has begun to use {}, which the destination lacks", root.path);
      FERRY_TRY(check_root_suits(root, site, next));
    }
    return {};
  }

  Result<> add_root(const RootPlan& wanted, const std::vector<Alias>& aliases,
                    const OnNewStore& on_new_store) {
    const StoreSite& site = sites[roots.size()];
    NewRoot& root = roots.emplace_back(scope, wanted, site);
    root.stored().record.was_unused = wanted.is_empty;
    std::vector<std::string> paths{wanted.path};
    for (const Alias& alias : aliases) {
      if (is_within(alias.original, wanted.path)) paths.push_back(alias.path);
    }
    if (!site.cover.empty()) paths.push_back(site.cover);
    if (site.is_hidden) paths.clear();
    if (site.is_makeshift && !wanted.is_unused && !wanted.is_file)
      warnings.insert(
          fmt::format("the user cannot write {} at the destination, so its copy is in {}",
                      wanted.path, site.directory));
    if (on_new_store) on_new_store(root.stored().directory, std::move(paths));
    return root.create();
  }

  Result<> receive_roots(Stream& stream, const Plan& next) {
    for (std::size_t index = 0; NewRoot & root : roots)
      FERRY_TRY(root.receive(stream, next.roots[index++], {next.accepted, warnings}));
    return {};
  }

  Result<> check_table_room(std::uint64_t files, std::uint64_t contents_bytes) const {
    const std::uint64_t bytes = files * table_bytes_per_file;
    if (bytes <= small_table_bytes || !free_memory || bytes + contents_bytes <= free_memory())
      return {};
    return fail(
        "a list of its {} local files needs {} MiB of memory, which the destination does not have "
        "free; raise the limit, or leave some out with --same-everywhere",
        files, bytes / mebibyte);
  }

  Result<> check_room_for(const Plan& next, DiskRoom& room) {
    std::map<std::uint64_t, Need> needs;
    std::vector<std::uint64_t> devices;  // of each root
    std::uint64_t in_memory = 0;
    std::uint64_t new_files = 0;
    for (std::size_t index = 0; index < next.roots.size(); ++index) {
      const RootPlan& now = next.roots[index];
      const RootPlan before = plan ? plan->roots[index] : RootPlan();
      const std::string& site = sites[index].directory;
      Fd directory = FERRY_TRY(open_nearest(site));
      if (is_in_memory(directory.get())) in_memory += now.bytes;
      const std::uint64_t device = status_at(directory.get(), "").value_or(Status()).id.device;
      devices.push_back(device);
      Need& need = needs.try_emplace(device, Need{std::move(directory), site}).first->second;
      need.bytes += now.bytes - std::min(now.bytes, before.bytes);
      new_files += now.files - std::min(now.files, before.files);
      need.files += now.files - std::min(now.files, before.files) + (plan ? 0 : inodes_of_a_store);
    }
    for (const auto& [device, need] : needs) FERRY_TRY(room.book(device, need));
    for (std::size_t index = 0; !plan && !scope.is_first_node && index < devices.size(); ++index) {
      FERRY_TRY(check_room_for_draft(next.roots[index], sites[index].directory,
                                     needs.at(devices[index]).bytes, next.accepted));
    }
    const std::uint64_t more = in_memory - std::min(in_memory, memory_bytes);
    memory_bytes = in_memory;
    if (more == 0 || !free_memory || more <= free_memory())
      return check_table_room(new_files, more);
    return fail("its files on a tmpfs need {} bytes of memory, and the destination has {} free",
                more, free_memory());
  }

  Result<> check_views(const Plan& next) {
    for (std::size_t index = 0; NewRoot & root : roots) {
      FERRY_TRY(check_view(root.stored(), plan->roots[index], next.roots[index]));
      ++index;
    }
    return {};
  }

  // The mounts are made after the first pass, and would not show a file that a later one made anew.
  Result<> check_bound_files() {
    for (NewRoot& root : roots) {
      const StoredRoot& stored = root.stored();
      std::vector<Alias> bound = stored.record.aliases;
      if (stored.is_file) bound.push_back({stored.record.root, stored.record.root});
      for (const Alias& alias : bound) {
        const Status now = status_at(AT_FDCWD, stored.host_path(alias.original)).value_or(Status());
        if ((stored.is_file && !S_ISREG(now.mode)) ||
            (S_ISREG(now.mode) && aliased.try_emplace(alias.path, now.id).first->second != now.id))
          return fail_transient("{} was replaced during the move", alias.original);
      }
    }
    return {};
  }

  // It is no refusal, since the option also names what the job does not use.
  void warn_of_lacking_inputs() {
    for (const std::string& path : plan->same_everywhere) {
      if (!status_at(AT_FDCWD, path) && errno == ENOENT)
        warnings.insert(
            fmt::format("the destination lacks {}, which --same-everywhere has left behind", path));
    }
  }

  Result<> prepare_binds() {
    std::set<std::string> inner_roots;
    for (NewRoot& root : roots) {
      if (!root.stored().is_hidden) inner_roots.insert(root.stored().record.root);
    }
    for (const Alias& alias : plan->aliases) inner_roots.insert(alias.path);
    const Mounts mounts = FERRY_TRY(describe_disks()).mounts;
    std::set<std::string> left_out = staying_paths(scope, mounts);
    left_out.insert(plan->left_out.begin(), plan->left_out.end());
    left_out.insert(inner_roots.begin(), inner_roots.end());
    for (const Mount& mount : mounts) left_out.insert(mount.point);
    warn_of_lacking_inputs();
    std::map<std::string, std::vector<Bind>> views;
    for (std::size_t index = 0; NewRoot & root : roots) {
      StoredRoot& stored = root.stored();
      std::ranges::copy_if(plan->left_out, std::back_inserter(stored.record.left_out),
                           [&](const auto& path) { return is_within(path, stored.record.root); });
      const RootPlan& wanted = plan->roots[index++];
      FERRY_TRY(write_first_credentials(stored, wanted.credentials));
      if (stored.is_file) views[wanted.path] = {{stored.host_path(wanted.path), wanted.path}};
      if (stored.is_file || stored.is_hidden) continue;
      for (const std::string& path : plan->credential_directories) {
        // Or else the job would make it in the copy, and that would go home over the real one.
        if (is_within(path, stored.record.root)) FERRY_TRY(root.make_missing(path));
      }
      views[stored.record.root] = FERRY_TRY(prepare_view(stored, wanted, left_out, inner_roots));
    }
    for (const Alias& alias : plan->aliases) {
      const auto root = std::find_if(roots.rbegin(), roots.rend(), [&](NewRoot& each) {
        return is_within(alias.original, each.stored().record.root);
      });
      if (root == roots.rend()) return fail("the source has sent no root for {}", alias.path);
      StoredRoot& stored = root->stored();
      stored.record.aliases.push_back(alias);
      if (stored.is_hidden) continue;
      views[alias.path] = {{stored.host_path(alias.original), alias.path, alias.is_read_only}};
      for (const Bind& own : views[stored.record.root]) {
        if (own.from == own.to && is_within(own.to, alias.original))
          views[alias.path].push_back(
              {own.from, joined(alias.path, relative_to(own.to, alias.original))});
      }
    }
    binds = FERRY_TRY(prepare_covers(mounts));
    for (NewRoot& root : roots) FERRY_TRY(follow_own_links(root.stored(), mounts));
    for (const auto& [path, view] : views) binds->insert(binds->end(), view.begin(), view.end());
    upkeep = std::make_shared<ViewUpkeep>(*binds, stored_roots(), closed_view());
    return {};
  }

  // What the ranks write on their first node is in its place.
  std::optional<ClosedView> closed_view() const {
    if (!plan || !plan->view || scope.is_first_node) return std::nullopt;
    return ClosedView(*plan->view, scope);
  }

  std::vector<std::string> root_paths() {
    std::vector<std::string> paths;
    for (NewRoot& root : roots) paths.push_back(root.stored().record.root);
    return paths;
  }

  Result<std::vector<Bind>> prepare_covers(const Mounts& mounts) {
    std::map<std::string, std::vector<MissingPath>> missing;
    for (std::size_t index = 0; NewRoot & root : roots) {
      if (const std::string& cover = sites[index++].cover; !cover.empty())
        missing[cover].push_back({root.stored().record.root, &root.stored()});
      for (const Alias& alias : root.stored().record.aliases) {
        if (root.stored().is_hidden || is_within_any(alias.path, root_paths()) ||
            !S_ISDIR(status_at(AT_FDCWD, root.stored().host_path(alias.original))
                         .value_or(Status())
                         .mode))
          continue;
        FERRY_TRY(root.make_missing(alias.path));
        if (const auto cover =
                is_absent(alias.path) ? find_coverable_above(alias.path, mounts) : std::nullopt)
          missing[*cover].push_back({alias.path, &root.stored()});
      }
    }
    std::vector<Bind> all;
    for (const auto& [directory, below] : missing)
      std::ranges::move(FERRY_TRY(prepare_cover(directory, below)), std::back_inserter(all));
    return all;
  }

  // The kernel will name the ranks' files by the real path, so later hosts must show that too.
  Result<> follow_own_links(StoredRoot& stored, const Mounts& mounts) {
    if (stored.is_hidden) return {};
    const std::string real = real_path_of(stored.record.root);
    if (real == stored.record.root) return {};
    if (std::ranges::count(stored.record.aliases, real, &Alias::path) == 0)
      stored.record.aliases.push_back({real, stored.record.root});
    std::ranges::move(FERRY_TRY(prepare_relative_links(stored, mounts)),
                      std::back_inserter(*binds));
    return {};
  }
};

Arrival::Arrival(Scope scope, std::function<std::uint64_t()> free_memory)
    : state_(std::make_unique<State>()) {
  state_->scope = std::move(scope);
  state_->free_memory = std::move(free_memory);
}

Arrival::~Arrival() = default;

Result<> Arrival::receive(Stream& stream, const OnNewStore& on_new_store) {
  State& state = *state_;
  if (!state.plan) {
    const Disks here = FERRY_TRY(describe_disks());
    FERRY_TRY(send_message(stream, here));
  }
  Plan plan = FERRY_TRY(receive_plan(stream));
  FERRY_TRY(check_no_name_returns(plan));
  if (!state.plan) FERRY_TRY(state.look_at_roots(plan));
  if (plan.left_host) remember_kernel(plan.left_host->disks);
  FERRY_TRY(state.check_roots_suit(plan));
  DiskRoom room;
  FERRY_TRY(state.check_room_for(plan, room));
  for (std::size_t index = state.roots.size(); index < plan.roots.size(); ++index)
    FERRY_TRY(state.add_root(plan.roots[index], plan.aliases, on_new_store));
  if (!state.plan) state.tell(StoreEvent::made, state.stored_roots());
  FERRY_TRY(state.receive_roots(stream, plan));
  room.mark_filled();
  if (state.plan) FERRY_TRY(state.check_views(plan));
  state.plan = std::move(plan);
  if (state.roots.empty()) return {};
  if (!state.binds) FERRY_TRY(state.prepare_binds());
  FERRY_TRY(state.check_bound_files());
  if (is_complete()) return {};
  FERRY_TRY(sync());
  std::vector<std::string> directories;
  for (NewRoot& root : state.roots) directories.push_back(root.stored().directory);
  return send_message(stream, directories);
}

Result<> Arrival::receive_again(Stream& stream, std::uint64_t free_memory_bytes) {
  State& state = *state_;
  if (state.is_wave_half_stored) return fail("an earlier wave's files could not all be stored");
  FERRY_TRY(send_message(stream, state.later_waves));
  std::list<std::pair<NewRoot&, Spool>> spools;
  for (NewRoot& root : state.roots) {
    const auto growth_bytes = FERRY_TRY(receive_message<std::optional<std::uint64_t>>(stream));
    if (!growth_bytes) continue;
    const StoredRoot& stored = root.stored();
    const WorkingAt working(stored.record.root);
    const Fd directory = FERRY_TRY(open_guarded(stored.directory, O_PATH | O_DIRECTORY));
    Spool spool = FERRY_TRY(
        Spool::create(directory.get(), *growth_bytes, free_memory_bytes, stored.record.root));
    FERRY_TRY(spool.fill_from(stream));
    free_memory_bytes -= spool.memory_bytes();
    spools.emplace_back(root, std::move(spool));
  }
  state.is_wave_half_stored = true;
  for (auto& [root, spool] : spools)
    FERRY_TRY(root.receive_again(spool, {state.plan->accepted, state.warnings}));
  state.is_wave_half_stored = false;
  ++state.later_waves;
  return {};
}

bool Arrival::is_complete() const {
  return state_->plan && state_->plan->is_last;
}

Result<> Arrival::sync() {
  for (NewRoot& root : state_->roots) FERRY_TRY(root.sync());
  return {};
}

std::function<Result<>(int pid)> Arrival::mounter() const {
  if (state_->upkeep) return std::bind_front(&ViewUpkeep::mount_for, state_->upkeep);
  return [view = state_->closed_view()](int pid) { return view ? view->close(pid) : Result<>(); };
}

std::vector<std::string> Arrival::roots() const {
  return state_->root_paths();
}

std::uint64_t Arrival::memory_bytes() const {
  return state_->memory_bytes;
}

std::vector<CopiedFile> Arrival::copied_files() const {
  std::vector<CopiedFile> files;
  // New files get the device of the first on their disk, so a root's own store comes first.
  for (const bool lies_outside : {false, true}) {
    for (NewRoot& root : state_->roots) {
      if (root.stored().lies_outside() != lies_outside) continue;
      const auto top = std::ssize(files);
      root.receiver().add_copied_files(files);
      if (root.stored().is_file) files.erase(files.begin() + top);  // its directory is the real one
    }
  }
  for (CopiedFile& file : files)
    file.is_working_directory =
        std::ranges::binary_search(state_->plan->working_directories, file.path);
  return files;
}

const std::optional<LeftHost>& Arrival::left_host() const {
  return state_->plan->left_host;
}

const std::set<std::string>& Arrival::warnings() const {
  return state_->warnings;
}

Result<> Arrival::activate() {
  FERRY_CHECK(is_complete());
  if (state_->plan->left_host) state_->plan->left_host->arrived = file_time_now();
  state_->tell(StoreEvent::activating, state_->stored_roots());
  for (NewRoot& root : state_->roots) {
    FERRY_TRY(root.activate());
    state_->empty->watch(root.stored());
  }
  return {};
}

std::shared_ptr<Store> Arrival::commit() {
  if (state_->roots.empty()) return nullptr;
  state_->is_committed = true;
  std::vector<HeldRoot> held;
  for (NewRoot& root : state_->roots) held.push_back(root.hand_over());
  return std::make_shared<Store>(std::move(held), state_->plan->working_directories, state_->empty,
                                 state_->plan->left_host, state_->upkeep);
}

}  // namespace ferry::image::local
