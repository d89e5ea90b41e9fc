#include "image/local/departure.h"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "base/hang_watch.h"
#include "base/log.h"
#include "base/timeouts/image.h"
#include "image/files/nameless.h"
#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/local/canary.h"
#include "image/local/closed_view.h"
#include "image/local/credentials.h"
#include "image/local/draft_room.h"
#include "image/local/guarded.h"
#include "image/local/mounted_directories.h"
#include "image/local/neighbours.h"
#include "image/local/originals_sync.h"
#include "image/local/outside_mappers.h"
#include "image/local/outside_roots.h"
#include "image/local/paths.h"
#include "image/local/plan.h"
#include "image/local/remounts.h"
#include "image/local/removal_times.h"
#include "image/local/root_links.h"
#include "image/local/seal.h"
#include "image/local/spool.h"
#include "image/local/store_sites.h"
#include "image/local/tree_sender.h"
#include "image/local/uncopied_files.h"
#include "image/local/unused_disks.h"
#include "image/local/view.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

// One root at the source.
struct Source {
  std::string path;
  const StoredRoot* stored = nullptr;
  bool is_file = false;  // so `top` is its directory
  Fd top;
  WalkRules rules;
  std::string first_mount;  // see read_first_mount()
  std::optional<TreeSender> sender;
  Ledger ledger;       // as it was before the last walk
  Ledger sent_ledger;  // as the destination has it
  // `sender` and `sent_ledger` before the last wave, if that has changed them.
  std::optional<std::pair<TreeSender, Ledger>> before_wave;
};

// Whether a name has come or gone at the top since that time. Other users and the agent do that in
// a directory like /tmp, and so does the arrival of another group's store.
bool has_had_names(const Source& source, const Directory& top, Duration since) {
  const FileTimes& times = top.status.times;
  if (top.is_shared || (top.status.mode & S_IWOTH) != 0 ||
      std::min(times.modified, times.changed) < since)
    return false;
  const WorkingAt working(source.path);
  const Fd directory = open_below(source.top.get(), ".", O_RDONLY | O_DIRECTORY);
  const auto explains_it = [&](const Name& name) {
    return is_own_name(name.text) &&
           status_at(directory.get(), name.text).value_or(Status()).times.changed >= times.modified;
  };
  return std::ranges::none_of(list_names(directory.get()).value_or(std::vector<Name>()),
                              explains_it);
}

struct Sources {
  Roots roots;
  std::vector<Source> all;  // each comes before those below it
  std::set<std::string> left_out;
  Mounts mounts;
  std::vector<RootLink> links;
  std::vector<const StoredRoot*> failed;  // and empty, so the ranks will see the destination's own

  // The innermost that has what the ranks see at that path, or null.
  const Source* source_of(const std::string& seen_path) const {
    const std::string path = original_of(seen_path, roots.aliases);
    const Source* innermost = nullptr;
    for (const Source& source : all) {
      if (is_within(path, source.path)) innermost = &source;
    }
    return innermost;
  }
  std::unique_ptr<OutsideRoots> outside;
};

std::set<std::string> working_directories_of(std::span<const int> ancestors, const Roots& roots) {
  std::set<std::string> paths{roots.working_directory};
  for (const int ancestor : ancestors) {
    for (const int pid : with_descendants(ancestor))
      paths.insert(original_of(read_link(proc_path(pid, "cwd")).value_or(""), roots.aliases));
  }
  std::erase_if(paths, [](const std::string& path) { return !path.starts_with('/'); });
  return paths;
}

// A mount keeps showing a file whose first name has been removed, or given to another file.
Result<> check_aliases(const Roots& roots, std::span<const int> pids,
                       const AcceptedLosses& accepted) {
  for (const int pid : pids) {
    const std::string top = proc_path(pid, "root");
    for (const auto& [path, original, is_read_only] : roots.aliases) {
      const WorkingAt working(path);
      const std::optional<Status> shown = status_at(AT_FDCWD, top + path);
      if (!shown || !S_ISREG(shown->mode) ||
          shown->id == status_at(AT_FDCWD, top + original).value_or(Status()).id)
        continue;
      FERRY_TRY(accepted.check(Loss::local_files,
                               "{} is a bind mount of a file that has since been removed or "
                               "replaced, and so cannot travel",
                               path));
    }
  }
  return {};
}

void enter(const std::string& path, WalkRules& rules) {
  for (std::string step = path; step != "."; step = directory_of(step)) rules.entered.insert(step);
}

void add_known_paths(const std::set<std::string>& paths, WalkRules& rules) {
  for (std::string path : paths) {
    for (; path != rules.root && is_within(path, rules.root); path = directory_of(path)) {
      if (const std::string below = relative_to(path, rules.root);
          !path.ends_with('/') && !is_within_any(below, rules.excluded) &&
          !is_own_name(last_name_of(path)))
        rules.known.insert(below);
    }
  }
}

// A job of root's that works in another user's tree has as much of it as that user's job would.
void add_owners_directories(const std::string& working_directory, WalkRules& rules) {
  if (geteuid() != 0 || !is_within(working_directory, rules.root)) return;
  const WorkingAt working(rules.root);
  const auto owner_of = [](const std::string& path) {
    return status_at(AT_FDCWD, path).value_or(Status()).owner;
  };
  const uid_t owner = owner_of(working_directory);
  for (std::string path = working_directory; path != rules.root;) {
    path = directory_of(path);
    if (owner_of(path) != owner) return;
    rules.work_directories.insert(relative_to(path, rules.root));
  }
}

WalkRules rules_for_real(const std::string& root, const Sources& sources, const Mounts& mounts) {
  WalkRules rules{.root = root, .searches_others = true};
  for (const std::string& path : sources.left_out) {
    if (path != root && is_within(path, root)) rules.excluded.insert(relative_to(path, root));
  }
  for (const Mount& mount : mounts) {
    if (mount.point != root && is_within(mount.point, root))
      enter(directory_of(relative_to(mount.point, root)), rules);
  }
  for (const std::string& path : sources.roots.work_directories) {
    if (!is_within(path, root)) continue;
    rules.work_directories.insert(relative_to(path, root));
    enter(relative_to(path, root), rules);
  }
  if (sources.source_of(sources.roots.working_directory) == sources.source_of(root))
    add_owners_directories(sources.roots.working_directory, rules);
  return rules;
}

std::set<std::string> settled_paths(const Sources& sources) {
  std::set<std::string> paths = sources.roots.staying;
  for (const Source& source : sources.all) paths.insert(source.path);
  for (const Alias& alias : sources.roots.aliases) paths.insert(alias.path);
  return paths;
}

Result<std::string> first_mount_of(const Source& source, const Mounts& mounts) {
  if (source.stored != nullptr) return read_first_mount(*source.stored);
  const Mount* const mount = mount_at(source.path, mounts);
  return mount == nullptr || is_in_memory(source.top.get()) ? "" : mount->point;
}

// A readable file that the user may change is a root by itself. Each takes a store and its syncs in
// the freeze, so only those that were changed last do.
void take_single_files(Sources& sources) {
  constexpr std::size_t single_files_max = 64;
  std::multimap<Duration, std::string, std::greater<>> by_change;
  for (const std::string& path : sources.roots.writable_outside) {
    const WorkingAt working(path);
    if (faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) == 0)
      by_change.emplace(status_at(AT_FDCWD, path).value_or(Status()).times.changed, path);
  }
  for (const auto& [changed, path] : by_change | std::views::take(single_files_max)) {
    if (std::erase(sources.roots.writable_outside, path) > 0)
      sources.all.push_back({.path = path, .is_file = true});
  }
}

// A job of root's may work in another user's home, which is known by its keys. A project has none.
void add_homes_above_work(Scope& scope) {
  if (geteuid() != 0) return;
  const Mounts mounts = describe_disks().value_or(Disks()).mounts;
  for (std::string path = resolved(scope.working_directory, mounts);
       path.starts_with('/') && path != "/" && is_on_local_disk(path, mounts);
       path = directory_of(path)) {
    const WorkingAt working(path);
    const auto has = [&](const char* name) {
      return status_at(AT_FDCWD, joined(path, name)).value_or(Status()).owner != 0;
    };
    if (has(".ssh") || has(".gnupg") || has(".aws")) scope.other_homes.push_back(path);
  }
}

// The ranks have seen something else at its path, which travels in its place if they could write
// it.
bool is_superseded(const StoredRoot& root, const Roots& real,
                   const std::vector<StoredRoot>& shown) {
  const std::string& path = root.record.root;
  const auto overlaps = [&](const std::string& other) {
    return is_within(other, path) || is_within(path, other);
  };
  return root.is_hidden && (is_covered(path, shown) || std::ranges::any_of(real.paths, overlaps) ||
                            std::ranges::any_of(real.aliases, overlaps, &Alias::path));
}

WalkRules rules_for(const Source& source, const Sources& sources) {
  if (source.stored != nullptr) return rules_for(*source.stored);
  if (source.is_file) return {.root = directory_of(source.path), .only = last_name_of(source.path)};
  return rules_for_real(source.path, sources, sources.mounts);
}

Result<Sources> open_sources(const Scope& scope, const Store* store, const Disks& destination,
                             Duration arrived) {
  static const std::vector<StoredRoot> none;
  const std::vector<StoredRoot>& stored = store != nullptr ? store->roots() : none;
  Disks here = FERRY_TRY(describe_disks());
  if (scope.remounts) scope.remounts->undo(here.mounts);
  if (scope.unused_disks) scope.unused_disks->leave_out_failed(here);
  std::vector<StoredRoot> shown = stored;
  std::erase_if(shown, std::mem_fn(&StoredRoot::is_hidden));
  Sources sources{FERRY_TRY(find_roots(scope, here, destination, shown))};
  sources.mounts = here.mounts;
  if (store == nullptr) take_single_files(sources);
  if (store != nullptr && store->left_host()) {
    // The ranks' notes tell whether they have written these.
    for (const std::string& path : store->left_host()->others_files)
      std::erase(sources.roots.writable_outside, path);
  }
  for (const std::string& path : sources.roots.paths) sources.all.push_back({path});
  for (const StoredRoot& root : stored) {
    if (is_superseded(root, sources.roots, shown)) continue;
    if (store->can_do_without(root)) {
      log_warning("{} does not answer, and is left out; the job has no files there", root.tree());
      sources.failed.push_back(&root);
      continue;
    }
    sources.all.push_back({root.record.root, &root, root.is_file});
    for (const Alias& alias : root.record.aliases) sources.roots.aliases.push_back(alias);
  }
  sources.outside =
      std::make_unique<OutsideRoots>(scope, here, destination, settled_paths(sources), arrived);
  if (sources.all.empty()) return sources;
  std::ranges::sort(sources.all, {}, &Source::path);
  sources.left_out = sources.roots.staying;
  for (const StoredRoot& root : stored)
    sources.left_out.insert(root.record.left_out.begin(), root.record.left_out.end());
  for (const Mount& mount : here.mounts) {
    if (!is_covered(mount.point, shown)) sources.left_out.insert(mount.point);
  }
  for (const Source& source : sources.all) sources.left_out.insert(source.path);
  for (Source& source : sources.all) {
    const WorkingAt working(source.path);
    const bool is_stored = source.stored != nullptr;
    if (is_stored) FERRY_TRY(check_intact(*source.stored));
    source.rules = rules_for(source, sources);
    source.top = FERRY_TRY(
        open_guarded(is_stored ? source.stored->tree() : source.rules.root, O_PATH | O_DIRECTORY));
    if (!is_stored && !source.is_file) add_known_paths(scope.known_paths, source.rules);
    source.rules.accepted = scope.accepted;
    source.rules.job_began = arrived;
    source.first_mount = FERRY_TRY(first_mount_of(source, here.mounts));
  }
  return sources;
}

// Each name that stays in a shared directory takes a mount at the destination. So root carries a
// crowded directory of another user's whole. Returns whether there is one.
bool take_crowded_directories(Source& source, const Tree& tree) {
  constexpr std::size_t names_max = 1000;
  if (geteuid() != 0 || !source.rules.searches_others) return false;
  bool has_taken = false;
  for (const Directory& directory : tree) {
    if (!directory.is_shared || directory.path == "." || (directory.status.mode & S_ISVTX) != 0)
      continue;
    const Fd opened = open_below(source.top.get(), directory.path, O_RDONLY | O_DIRECTORY);
    const auto names = list_names(opened.get());
    if (!names || names->size() <= directory.entries.size() + names_max) continue;
    source.rules.work_directories.insert(directory.path);
    enter(directory.path, source.rules);
    has_taken = true;
  }
  return has_taken;
}

// Other users' directories are searched only once.
Result<Tree> walk_source(Source& source, TableRoom& room) {
  Tree tree = FERRY_TRY(walk(source.top.get(), source.rules, &room));
  if (take_crowded_directories(source, tree))
    tree = FERRY_TRY(walk(source.top.get(), source.rules, &room));
  if (std::exchange(source.rules.searches_others, false)) {
    for (const Directory& directory : tree) {
      if (!directory.is_shared) continue;
      enter(directory.path, source.rules);
      for (const Entry& entry : directory.entries) {
        if (entry.status.owner != geteuid())
          enter(joined(directory.path, entry.name), source.rules);
      }
    }
  }
  return tree;
}

// Calls `visit` once for each file, whatever the number of its names.
void for_each_file(const Tree& tree, const auto& visit) {
  std::set<FileId> linked;
  for (const Directory& directory : tree) {
    for (const Entry& entry : directory.entries) {
      const Status& status = entry.status;
      if (status.links == 1 || S_ISDIR(status.mode) || linked.insert(status.id).second)
        visit(directory, entry);
    }
  }
}

// Each file that travels takes a rule in its ranks' tables of ids, which are made only in the
// freeze.
Result<> check_count(const std::vector<Tree>& trees) {
  std::size_t files = 0;
  for (const Tree& tree : trees)
    for_each_file(tree, [&](const Directory&, const Entry&) { ++files; });
  if (files <= file_rules_max) return {};
  return fail(
      "keeping the inode numbers of its files takes {} entries, and ferry has room for {}; remove "
      "files, or leave some out with --same-everywhere",
      files, file_rules_max);
}

// A file system that compresses, or keeps small files in their inodes, counts too few blocks.
std::uint64_t room_for(const Status& status) {
  constexpr std::uint64_t page_bytes = 4 * kibibyte;
  if (!S_ISREG(status.mode)) return 0;
  return std::max(status.allocated_bytes, std::min(status.size, page_bytes));
}

// A copy is the user's own, so this host's real directory tells the owner.
bool may_remove_any_name(const Source& source, const Directory& directory) {
  const uid_t user = geteuid();
  const WorkingAt working(source.path);
  const Status real =
      source.stored == nullptr
          ? directory.status
          : status_at(AT_FDCWD, joined(source.path, directory.path)).value_or(directory.status);
  return faccessat(source.top.get(), directory.path.c_str(), W_OK, AT_EACCESS) == 0 &&
         (user == 0 || real.owner == user || (directory.status.mode & S_ISVTX) == 0);
}

KnownNames known_names_in(int top, const std::string& path) {
  KnownNames known{path};
  const auto names = list_names(open_below(top, path, O_RDONLY | O_DIRECTORY).get());
  for (const Name& name : names.value_or(std::vector<Name>())) known.names.push_back(name.text);
  std::ranges::sort(known.names);
  return known;
}

bool lacks_a_name_of(const Ledger& ledger, const Tree& tree) {
  if (ledger.lines().empty()) return false;
  std::vector<std::uint64_t> paths;
  for (const Directory& directory : tree) {
    for (const Entry& entry : directory.entries)
      paths.push_back(version_of(joined(directory.path, entry.name), FileState()).path_digest);
  }
  std::ranges::sort(paths);
  return std::ranges::any_of(ledger.lines(), [&](const Ledger::Line& line) {
    return ledger.is_present(line.version) &&
           !std::ranges::binary_search(paths, line.version.path_digest);
  });
}

// Two orders agree on this many names by chance less than once in a billion times.
void sample_listings(const std::string& root, const Tree& tree,
                     std::vector<ListingSample>& samples) {
  std::size_t names_left = 64;
  for (const Directory& directory : tree) {
    const std::size_t count = std::min(directory.entries.size(), names_left);
    if (count < 2) continue;
    names_left -= count;
    samples.push_back({root, joined(root, directory.path)});
    for (const Entry& entry : std::span(directory.entries).first(count))
      samples.back().names.push_back(entry.name);
  }
}

Result<> send_states(Stream& stream, const std::string& path) {
  const std::string text = FERRY_TRY(read_file(path));
  for (ByteView rest = as_bytes(text);;) {
    const ByteView piece = rest.first(std::min(rest.size(), block_bytes_max));
    FERRY_TRY(send_block(stream, piece));
    if (piece.empty()) return {};
    rest = rest.subspan(piece.size());
  }
}

}  // namespace

struct Departure::State {
  Scope scope;
  std::shared_ptr<const Store> store;
  Duration began = unix_time();
  Scope without_served;            // `sources` may refer to it
  std::optional<Sources> sources;  // from the first pass on
  std::stop_source cut;
  bool leaves_ranks_running = false;  // in the last pass
  std::uint32_t later_waves = 0;      // the destination has got so many, or one less
  MountedDirectories mounted;
  std::vector<std::string> neighbours;    // see neighbours.h
  std::set<std::string> services;         // those of them that stay, here or earlier
  std::set<std::string> sockets;          // in those that travel
  std::vector<std::string> others_files;  // see ViewPlan

  // When the ranks began to see this host's disks.
  Duration arrived() const {
    return store ? store->roots().front().record.activated : scope.started;
  }

  bool is_empty_root(const Sources& all, const Source& source, const Tree& tree) const {
    const auto is_in_root = [&](const std::string& path) { return all.source_of(path) == &source; };
    return (source.stored == nullptr || source.stored->record.was_unused) &&
           is_unused(tree, arrived()) &&
           std::ranges::none_of(all.roots.work_directories, is_in_root);
  }

  bool is_unused_root(const Sources& all, const Source& source, const Tree& tree) const {
    return is_empty_root(all, source, tree) && !has_had_names(source, tree.front(), arrived()) &&
           (source.stored == nullptr || !status_at(AT_FDCWD, source.stored->file(had_names_mark)));
  }

  std::vector<std::string> first_credentials_in(const Source& source) const {
    if (source.stored != nullptr) return read_first_credentials(*source.stored);
    std::vector<std::string> paths = credentials_of(scope);
    std::erase_if(paths, [&](const std::string& path) {
      return sources->source_of(path) != &source || !is_within(path, source.path) ||
             !source.rules.excluded.contains(relative_to(path, source.path));
    });
    return paths;
  }

  // The ranks run on after the first pass, and might begin to use one.
  Result<> leave_out_neighbours() {
    if (neighbours.empty()) return {};
    sources->left_out.insert(sockets.begin(), sockets.end());
    const SystemChanges::Report report = FERRY_TRY(scope.system_changes->collect());
    for (const std::string& path : neighbours) {
      if (has_changed_in(path, report))
        return fail_transient("it has begun to use {} during the move", path);
      if (!services.contains(path)) continue;
      sources->left_out.insert(path);
      for (Source& source : sources->all) {
        if (is_within(path, source.path))
          source.rules.excluded.insert(relative_to(path, source.path));
      }
    }
    return {};
  }

  // A link within a root travels with that, unless it is another user's in a shared directory.
  void drop_travelling_links(const std::vector<Tree>& trees) {
    std::erase_if(sources->links, [&](const RootLink& link) {
      const Source* const source = sources->source_of(link.path);
      if (source == nullptr) return false;
      if (source->stored != nullptr || !scope.known_paths.contains(link.path) ||
          !is_within(link.path, source->path))
        return true;
      const Tree& tree = trees[source - sources->all.data()];
      const auto directory = std::ranges::find(
          tree, directory_of(relative_to(link.path, source->rules.root)), &Directory::path);
      return directory != tree.end() &&
             std::ranges::count(directory->entries, last_name_of(link.path), &Entry::name) > 0;
    });
  }

  std::vector<RootLink> links_to(const Source& source) const {
    if (source.stored != nullptr) return source.stored->links;
    std::vector<RootLink> links = sources->links;
    std::erase_if(links, [&](const RootLink& link) {
      return !(is_within(link.target, source.path) || is_within(source.path, link.target)) ||
             link.target == "/";
    });
    return links;
  }

  // Those in which this host sees a store that the destination has just made.
  std::vector<std::string> served_roots(const std::vector<std::string>& stores,
                                        const std::vector<std::string>& points = {}) const {
    std::vector<std::string> served;
    for (const std::string& path : stores) {
      const Source* const source = sources->source_of(path);
      const auto point = std::ranges::find_if(
          points, [&](const std::string& each) { return is_within(path, each); });
      const bool is_in_root = source != nullptr && source->stored == nullptr;
      if ((!is_in_root && point == points.end()) || !status_at(AT_FDCWD, path)) continue;
      if (point != points.end()) served.push_back(*point);
      if (is_in_root && (point == points.end() || is_within(source->path, *point)))
        served.push_back(source->path);
    }
    return served;
  }

  // The destination's mounts of a server, where this host has a plain directory without mounts.
  // An empty one is a mere mount point, and its server may hang.
  std::vector<std::string> points_over_plain_directories(const Disks& destination) const {
    std::vector<std::string> points;
    const std::set<std::string> known = dividing_points({.mounts = sources->mounts}, destination);
    for (const Mount& mount : destination.mounts) {
      if (known.contains(mount.point) || is_within_any(mount.point, sources->roots.staying))
        continue;
      const auto is_below = [&](const Mount& other) { return is_within(other.point, mount.point); };
      if (!is_on_local_disk(mount.point, destination.mounts) && mount.is_writable &&
          (is_fuse(mount) || !network_mounts({mount}).empty()) &&
          is_on_local_disk(mount.point, sources->mounts) &&
          std::ranges::none_of(sources->mounts, is_below) &&
          std::ranges::count_if(destination.mounts, is_below) == 1 &&
          sources->source_of(mount.point) == nullptr &&
          !list_directory(mount.point).value_or(FilePaths()).empty())
        points.push_back(mount.point);
    }
    return points;
  }

  // A root that this host serves to the destination stays, or the ranks would get a private copy of
  // what all other nodes share.
  Result<> choose_sources(Stream& stream, std::span<const int> pids) {
    const auto destination = FERRY_TRY(receive_message<Disks>(stream));
    if (!store) add_homes_above_work(scope);
    if (store && store->left_host())
      services.insert(store->left_host()->services.begin(), store->left_host()->services.end());
    Result<Sources> found = open_sources(scope, store.get(), destination, arrived());
    if (!found && found.error().loss != Loss::local_files) return tl::unexpected(found.error());
    // The reason for that refusal may lie in what is served.
    Scope lenient = scope;
    lenient.accepted.names.emplace_back(name_of(Loss::local_files));
    const bool is_refused = !found;
    if (is_refused) found = open_sources(lenient, store.get(), destination, arrived());
    sources = FERRY_TRY(std::move(found));
    const std::vector<std::string> points = points_over_plain_directories(destination);
    Plan question{.may_be_served = sources->roots.paths};
    std::erase_if(question.may_be_served, [&](const std::string& path) {
      return is_on_local_disk(path, destination.mounts);
    });
    std::ranges::copy(points, std::back_inserter(question.may_be_served));
    mounted = MountedDirectories(sources->mounts, destination.mounts);
    std::ranges::copy(mounted.points(), std::back_inserter(question.may_be_served));
    if (scope.system_changes && !store && !sources->roots.widened.empty())
      question.neighbours = find_busy_neighbours(sources->roots, scope, sources->mounts, pids,
                                                 FERRY_TRY(scope.system_changes->collect()));
    std::vector<std::string> served;
    if (!question.may_be_served.empty() || !question.neighbours.empty()) {
      FERRY_TRY(send_message(stream, question));
      auto [trials, present] = FERRY_TRY(receive_message<Findings>(stream));
      for (const auto& [path, room_bytes] : present) {
        neighbours.push_back(path);
        auto staying = staying_part_of(path, room_bytes, scope.started, sources->mounts);
        (staying.contains(path) ? services : sockets).merge(staying);
      }
      mounted.take_trials(trials);
      served = served_roots(trials, points);
    }
    if (served.empty() && !is_refused) return {};
    without_served = scope;
    std::ranges::copy(served, std::back_inserter(without_served.declared.same_everywhere));
    std::erase_if(without_served.declared.local, [&](const std::string& path) {
      const Source* const source = sources->source_of(path);
      return source != nullptr && std::ranges::count(served, source->path) > 0;
    });
    sources = FERRY_TRY(open_sources(without_served, store.get(), destination, arrived()));
    return {};
  }

  RootPlan plan_for(const Source& source, const Tree& tree) const {
    RootPlan plan{source.path, scope.node, began, 1, scope.started};
    if (source.stored != nullptr) {
      const Record& record = source.stored->record;
      plan = {source.path, record.home_node, record.left_home, record.generation + 1,
              record.started};
      plan.renamed = find_renamed(*source.stored, tree);
    }
    for (const Directory& directory : tree) {
      if (!directory.is_shared) continue;
      plan.shared_directories.push_back(directory.path);
      if (may_remove_any_name(source, directory))
        plan.known_names.push_back(known_names_in(source.top.get(), directory.path));
    }
    plan.links = links_to(source);
    plan.credentials = first_credentials_in(source);
    plan.may_execute = nameless_needs_at(path_to(source.top.get())).executable;
    plan.is_file = source.is_file;
    for_each_file(tree, [&](const Directory&, const Entry& entry) {
      plan.bytes += room_for(entry.status);
      ++plan.files;
    });
    plan.first_mount = source.first_mount;
    plan.disk_bytes = writable_size_of(path_to(source.top.get()));
    if (!source.sender)
      plan.receipts = source.stored ? earlier_receipts(*source.stored) : receipts_in(source.path);
    if (!source.sender) plan.draft_bytes = find_draft_bytes(source.top.get(), tree, plan);
    plan.oldest = oldest_times_in(tree);
    plan.is_unused = is_unused_root(*sources, source, tree);
    plan.is_empty = is_empty_root(*sources, source, tree);
    return plan;
  }

  // A lock file is empty, or nearly so.
  void choose_others_files(const std::vector<Tree>& trees) {
    std::set<std::pair<std::uint64_t, std::string>> by_size;
    for (const std::string& path : sources->roots.everybodys_files)
      by_size.emplace(status_at(AT_FDCWD, path).value_or(Status()).size, path);
    for (std::size_t index = 0; index < trees.size(); ++index) {
      for (const Directory& directory : trees[index]) {
        const std::string path = joined(sources->all[index].rules.root, directory.path);
        for (const Entry& file : directory.others_files)
          by_size.emplace(file.status.size, joined(path, file.name));
      }
    }
    if (store && store->left_host()) others_files = store->left_host()->others_files;
    for (const auto& [size, path] : by_size) {
      if (others_files.size() < others_files_max && std::ranges::count(others_files, path) == 0)
        others_files.push_back(path);
    }
  }

  // The next host would show the ranks its own file in place of one that they have written here.
  Result<> check_nothing_written_here(std::span<const int> pids) const {
    if (geteuid() == 0 || !store || !store->left_host() || scope.is_first_node) return {};
    for (const int pid : pids) {
      for (const std::string& path :
           FERRY_TRY(written_in_closed_view(pid, *store->left_host(), scope)))
        FERRY_TRY(refuse_changed_outside(path, scope.accepted));
    }
    return {};
  }

  Result<ViewPlan> plan_view() const {
    const Roots& roots = sources->roots;
    ViewPlan view{FERRY_TRY(describe_disks()), roots.writable_outside, others_files};
    view.open.insert(view.open.end(), roots.staying.begin(), roots.staying.end());
    for (const Mount& mount : sources->mounts) {
      if (!is_on_local_disk(mount.point, sources->mounts) && !mounted.is_bare(mount.point))
        view.open.push_back(mount.point);
    }
    return view;
  }

  Result<Plan> plan_for(const std::vector<Tree>& trees, std::span<const int> pids,
                        bool is_last) const {
    Plan plan{.is_last = is_last, .aliases = sources->roots.aliases, .accepted = scope.accepted};
    plan.beside_new_caches = sources->outside->beside_new_caches();
    if (geteuid() != 0 && !scope.accepted.has(Loss::local_files))
      plan.view = FERRY_TRY(plan_view());
    if (is_last && plan.view) {
      plan.left_host = {plan.view->disks, plan.view->open, sources->roots.writable_outside,
                        others_files};
      // These stay open, but only a proof that they are served excuses a write there.
      std::erase_if(plan.left_host->staying, [&](const std::string& path) {
        return std::ranges::count(mounted.points(), path) > 0 && !mounted.served().contains(path) &&
               !sources->roots.staying.contains(path);
      });
    } else if (is_last && scope.system_changes && !scope.accepted.has(Loss::local_files)) {
      std::set<std::string> staying = sources->roots.staying;
      staying.merge(mounted.served());
      plan.left_host = {FERRY_TRY(describe_disks()), {staying.begin(), staying.end()}};
      plan.left_host->services.assign(services.begin(), services.end());
    }
    if (trees.empty()) return plan;
    for (std::size_t index = 0; index < trees.size(); ++index) {
      const Source& source = sources->all[index];
      plan.roots.push_back(plan_for(source, trees[index]));
      if (source.stored != nullptr)
        plan.roots.back().passed = as_changes(FERRY_TRY(read_passed(*source.stored)));
    }
    plan.left_out.assign(sources->left_out.begin(), sources->left_out.end());
    plan.credential_directories = credential_directories(scope, sources->mounts);
    for (const std::string& path : scope.declared.same_everywhere) {
      if (is_on_local_disk(path, sources->mounts) && status_at(AT_FDCWD, path))
        plan.same_everywhere.push_back(path);
    }
    const std::set<std::string> working = working_directories_of(pids, sources->roots);
    plan.working_directories.assign(working.begin(), working.end());
    return plan;
  }

  // For a job of root's. A spare's own disk is a root too, but its files go home to that spare.
  Result<> check_none_left_behind(const Sources& found, const std::vector<Tree>& trees) const {
    if (!scope.system_changes || scope.accepted.has(Loss::local_files)) return {};
    for (std::size_t index = 0; index < trees.size(); ++index) {
      const Source& source = found.all[index];
      if (source.stored == nullptr)
        FERRY_TRY(found.outside->check_foreign(source.rules, trees[index]));
    }
    if (!store || !store->left_host() || scope.is_first_node) return {};
    for (const std::string& path :
         FERRY_TRY(written_outside(*store->left_host(), store.get(), scope, Unwatched::skipped))) {
      const Source* const source = found.source_of(path);
      if (source != nullptr &&
          (source->stored != nullptr || !is_within_any(path, found.roots.work_directories)))
        return refuse_changed_outside(path, scope.accepted);
    }
    return {};
  }

  Result<Ledger> ledger_of(const Source& source) const {
    if (source.stored != nullptr) return read_ledger(*source.stored);
    Ledger ledger = scope.departures->of(source.path);
    ledger.merge(ledger_of_neighbours(source.path, neighbours));
    return ledger;
  }

  // For the ranks that stay. The file serves only if this agent dies.
  void keep_news(const Source& source, const Ledger& news) const {
    if (source.stored == nullptr) return scope.departures->add(source.path, news);
    source.stored->departures->add(source.path, news);
    if (const Result<Fd> file = lock_ledger(*source.stored))
      std::ignore = append_ledger(file->get(), news);
  }

  Result<> send_ledger(Stream& stream, Source& source) const {
    // So the freeze usually costs no work for a file that has not changed.
    const bool has_others_news = !source.ledger.news_since(source.sent_ledger).lines().empty();
    const Ledger news = has_others_news ? source.ledger.news_from(source.sender->sent_versions())
                                        : source.sender->news_of_last_pass(source.ledger);
    keep_news(source, news);
    source.ledger.merge(news);
    const Ledger unsent = source.ledger.news_since(source.sent_ledger);
    source.sent_ledger = std::exchange(source.ledger, {});
    constexpr std::size_t batch_lines_max = 4096;
    for (std::span rest(unsent.lines());;) {
      const auto batch = rest.first(std::min(rest.size(), batch_lines_max));
      FERRY_TRY(send_message(stream, LedgerBatch(batch.begin(), batch.end())));
      if (batch.empty()) return {};
      rest = rest.subspan(batch.size());
    }
  }

  Result<> send_root(Stream& stream, Source& source, Tree tree, const Writers& writers,
                     bool is_last) const {
    if (!source.sender) {
      TreeSender::Options options{source.rules.root, arrived(), scope.accepted};
      // It is written in place at home, and so keeps the owner and group that the site has given
      // it.
      if (source.is_file) options.job_started = Duration::max();
      if (source.stored != nullptr)
        options.originals = FERRY_TRY(Originals::read(*source.stored)).value_or(Originals());
      source.sender.emplace(source.top.get(), std::move(options));
      if (const StoredRoot* const stored = source.stored) {
        FERRY_TRY(send_states(stream, stored->file("origin")));
        FERRY_TRY(send_states(stream, stored->file("baseline")));
        FERRY_TRY(send_removal_times(stream, *stored));
      }
    }
    FERRY_TRY(source.sender->send(stream, std::move(tree), writers,
                                  is_last ? std::stop_token() : cut.get_token()));
    FERRY_TRY(send_ledger(stream, source));
    return source.stored != nullptr ? check_intact(*source.stored) : Result<>();
  }

  // A store that all its ranks leave at once does not go home.
  std::set<std::string> roots_with_originals() const {
    std::set<std::string> roots;
    for (const Source& source : sources->all) {
      if (source.stored != nullptr && !leaves_ranks_running) continue;
      if (source.sender && source.sender->sent_bytes() > 0)
        roots.insert(source.stored != nullptr ? source.stored->tree() : source.rules.root);
    }
    return roots;
  }

  Result<> send_root_again(Stream& stream, Source& source, const WaveFiles& files) {
    const auto walk_again = [&] {
      TableRoom room(scope.free_memory, TableRoom::Pass::later);
      return walk_source(source, room);
    };
    source.ledger = FERRY_TRY(ledger_of(source));
    auto pass = FERRY_TRY(source.sender->plan_again(files, walk_again));
    FERRY_TRY(send_message(stream, pass ? std::optional(pass->growth_bytes) : std::nullopt));
    if (!pass) return {};
    source.before_wave.emplace(source.sender->duplicate_state(), source.sent_ledger);
    SpoolFeed feed(stream);
    FERRY_TRY(source.sender->send_again(feed, std::move(*pass)));
    FERRY_TRY(send_ledger(feed, source));
    return feed.end();
  }

  // A script may enter one linked directory after another, for as long as it runs.
  bool needs_no_comparison(int pid, const std::string& path) const {
    if (!is_on_local_disk(path, sources->mounts)) return true;
    const Status seen = status_at(AT_FDCWD, seen_by(pid, path)).value_or(Status());
    return S_ISLNK(seen.mode) && seen.owner == geteuid() && sources->source_of(path) != nullptr;
  }

  // The first pass chooses the roots, and searches other users' directories.
  Result<> take_noted_ways(std::span<const int> pids) {
    for (const int pid : pids) {
      for (const std::string& path : noted_paths(pid, {way_note_suffix})) {
        if (scope.known_paths.insert(path).second && sources && !needs_no_comparison(pid, path))
          return fail_transient("it has begun to use {} during the move", path);
      }
    }
    return {};
  }

  // The user's other programs map files in a home directory, and in one like /tmp.
  Result<> check_mappers(const std::vector<Tree>& trees, std::span<const int> pids) const {
    std::set<std::string> own = working_directories_of(pids, sources->roots);
    own.insert(sources->roots.work_directories.begin(), sources->roots.work_directories.end());
    std::erase_if(own, [&](const std::string& path) {
      const Source* const source = sources->source_of(path);
      return source == nullptr || source->stored != nullptr ||
             is_within(scope.home_directory, path);
    });
    const auto find = [&](const std::string& seen_path) -> std::optional<FileId> {
      const std::string path = original_of(seen_path, sources->roots.aliases);
      const Source* const source = sources->source_of(path);
      if (source == nullptr || source->stored != nullptr || !is_within_any(path, own))
        return std::nullopt;
      const Tree& tree = trees[source - sources->all.data()];
      const auto directory = std::ranges::find(
          tree, directory_of(relative_to(path, source->rules.root)), &Directory::path);
      if (directory == tree.end() || directory->is_shared) return std::nullopt;
      const auto entry = std::ranges::find(directory->entries, last_name_of(path), &Entry::name);
      return entry != directory->entries.end() ? std::optional(entry->status.id) : std::nullopt;
    };
    return own.empty() ? Result<>() : check_no_outside_mapper(find, scope.accepted);
  }

  Result<> send_pass(Stream& stream, std::span<const int> pids, bool is_last) {
    TableRoom room(scope.free_memory, sources ? TableRoom::Pass::later : TableRoom::Pass::first);
    const bool is_first = !sources;
    FERRY_TRY(take_noted_ways(pids));
    if (is_first) FERRY_TRY(choose_sources(stream, pids));
    FERRY_TRY(leave_out_neighbours());
    if (is_first && !sources->roots.paths.empty())
      sources->links = find_links(sources->roots.links, scope, sources->mounts);
    FERRY_TRY(check_unchanged(sources->roots.writable_outside, sources->mounts, arrived(),
                              scope.accepted));
    FERRY_TRY(sources->outside->check());
    FERRY_TRY(check_aliases(sources->roots, pids, scope.accepted));
    FERRY_TRY(check_left_out_disks());
    const Writers writers =
        sources->all.empty() ? Writers() : Writers(pids, is_last && !leaves_ranks_running);
    std::vector<Tree> trees;
    DiskCopy copy{unix_time()};
    for (Source& source : sources->all) {
      source.ledger = FERRY_TRY(ledger_of(source));
      FERRY_TRY(room.add_ledger(source.ledger, source.path));
      trees.push_back(FERRY_TRY(walk_source(source, room)));
      copy.roots.push_back({source.path, count_own_files(trees.back())});
    }
    if (is_last && !store) scope.departures->note_copy(std::move(copy));
    FERRY_TRY(check_none_left_behind(*sources, trees));
    FERRY_TRY(check_nothing_written_here(pids));
    if (is_first) choose_others_files(trees);
    if (is_first) drop_travelling_links(trees);
    if (!is_last) FERRY_TRY(check_count(trees));
    if (is_first) FERRY_TRY(check_mappers(trees, pids));
    const Plan plan = FERRY_TRY(plan_for(trees, pids, is_last));
    FERRY_TRY(send_message(stream, plan));
    for (std::size_t index = 0; index < trees.size(); ++index)
      FERRY_TRY(send_root(stream, sources->all[index], std::move(trees[index]), writers, is_last));
    if (is_last || trees.empty()) return {};
    // The destination's mount may have been silent at first, or lie behind a symbolic link.
    const std::vector<std::string> served =
        served_roots(FERRY_TRY(receive_message<std::vector<std::string>>(stream)));
    if (served.empty()) return {};
    return fail("its node serves {0} to the destination; give the drain --same-everywhere {0}",
                served.front());
  }

  // A disk that has been left out stays unused only as long as the earlier watches say so.
  Result<std::shared_ptr<const UnusedDisks>> watch_unused(Sources& found,
                                                          const std::vector<Tree>& trees) const {
    if (std::ranges::count(found.mounts, "", &Mount::type) > 0) return scope.unused_disks;
    auto unused = std::make_shared<UnusedDisks>();
    const auto point_of = [&](const std::string& path) {
      const Mount* const mount = mount_at(path, found.mounts);
      return mount != nullptr ? mount->point : "";
    };
    for (const std::string& path : found.roots.searched) unused->add_disk(point_of(path));
    for (const std::string& path : found.roots.writable_outside) unused->mark_used(point_of(path));
    for (std::size_t index = 0; Source & source : found.all) {
      const Tree& tree = trees[index++];
      const bool is_real = source.stored == nullptr;
      if (is_real && is_unused(tree, arrived())) {
        unused->watch(point_of(source.path), source.path, tree);
        TableRoom room(scope.free_memory, TableRoom::Pass::trial);
        const Tree again = FERRY_TRY(walk_source(source, room));
        if (again.size() == tree.size() && is_unused(again, arrived())) continue;
      }
      unused->mark_used(point_of(source.path));
    }
    return unused;
  }

  // The ranks run on after the first pass, and might begin to use a disk that has been left out.
  Result<> check_left_out_disks() const {
    for (const Mount& mount : sources->mounts) {
      if (mount.type.empty() && !scope.unused_disks->is_still_unused(mount.point))
        return fail_transient("it has begun to use {}, which did not answer", mount.point);
    }
    for (const StoredRoot* root : sources->failed) {
      if (!store->is_still_empty(*root))
        return fail_transient("it has begun to use {}, which did not answer", root->record.root);
    }
    return {};
  }

  // Only the job's own files must keep their groups. A copy may inherit that of its root.
  bool can_have_group(const Status& file, const Status& root) const {
    const bool is_the_jobs = file.owner == geteuid() && file.times.changed >= arrived();
    return !is_the_jobs || geteuid() == 0 || S_ISLNK(file.mode) || file.group == getegid() ||
           file.group == root.group || group_member(file.group) != 0;
  }

  // Gives the root's bytes.
  Result<std::uint64_t> add_to(Estimate& estimate, const Source& source, const Tree& tree) const {
    std::uint64_t bytes = 0;
    Result<> movable;
    for_each_file(tree, [&](const Directory& directory, const Entry& entry) {
      const auto path = [&] {
        return joined(source.rules.root, joined(directory.path, entry.name));
      };
      const Status& status = entry.status;
      bytes += std::min(room_for(status), status.size);
      ++estimate.files;
      if (status.times.changed >= arrived() && !S_ISDIR(status.mode) &&
          estimate.changed_files++ == 0)
        estimate.changed_example = path();
      if (movable && S_ISREG(status.mode) && (status.mode & S_IRUSR) == 0 && geteuid() != 0) {
        errno = EACCES;
        movable = refuse_unreadable(path(), scope.accepted);
      }
      if (movable && !source.is_file && !can_have_group(status, tree.front().status)) {
        movable = scope.accepted.check(Loss::file_attributes,
                                       "{} has the group {}, which its copy cannot have", path(),
                                       status.group);
      }
    });
    FERRY_TRY(std::move(movable));
    estimate.bytes += bytes;
    if (is_in_memory(source.top.get())) estimate.memory_bytes += bytes;
    return bytes;
  }
};

Departure::Departure(Scope scope, std::shared_ptr<const Store> store)
    : state_(std::make_unique<State>()) {
  state_->scope = std::move(scope);
  state_->store = std::move(store);
  if (!state_->scope.departures) state_->scope.departures = std::make_shared<Ledgers>();
}

Departure::~Departure() = default;

Result<Estimate> Departure::inspect(const Disks& destination) const {
  const Scope& scope = state_->scope;
  Sources sources =
      FERRY_TRY(open_sources(scope, state_->store.get(), destination, state_->arrived()));
  FERRY_TRY(check_unchanged(sources.roots.writable_outside, sources.mounts, state_->arrived(),
                            scope.accepted));
  const Instant start = Clock::now();
  FERRY_TRY(sources.outside->check());
  Estimate estimate;
  std::multimap<std::uint64_t, std::string, std::greater<>> by_size;
  std::vector<Tree> trees;
  TableRoom room(scope.free_memory, TableRoom::Pass::trial);
  for (Source& source : sources.all) {
    const std::uint64_t files_before = estimate.files;
    trees.push_back(FERRY_TRY(walk_source(source, room)));
    const std::uint64_t bytes = FERRY_TRY(state_->add_to(estimate, source, trees.back()));
    if (source.stored == nullptr &&
        lacks_a_name_of(scope.departures->of(source.path), trees.back()))
      estimate.root_with_removal = source.path;
    estimate.usage.push_back({source.path,
                              {bytes, estimate.files - files_before},
                              state_->is_unused_root(sources, source, trees.back()),
                              source.is_file,
                              source.first_mount,
                              writable_size_of(path_to(source.top.get()))});
    sample_listings(source.path, trees.back(), estimate.listings);
    if (estimate.files > files_before) by_size.emplace(bytes, source.path);
  }
  FERRY_TRY(state_->check_none_left_behind(sources, trees));
  FERRY_TRY(check_count(trees));
  for (const auto& [bytes, path] : by_size) estimate.roots.push_back(path);
  estimate.walk = Clock::now() - start;
  estimate.unused_disks = FERRY_TRY(state_->watch_unused(sources, trees));
  return estimate;
}

Result<> Departure::send_ahead(Stream& stream, std::span<const int> pids) {
  return state_->send_pass(stream, pids, false);
}

void Departure::cut_short() {
  state_->cut.request_stop();
}

Result<> Departure::capture(Stream& stream, std::span<const int> pids) {
  return state_->send_pass(stream, pids, true);
}

Result<> Departure::capture_for_first_wave(Stream& stream, std::span<const int> pids) {
  state_->leaves_ranks_running = true;
  FERRY_TRY(capture(stream, pids));
  local::sync_originals(state_->roots_with_originals()).wait_for(timeouts::originals_sync);
  return {};
}

Result<> Departure::send_again(Stream& stream, const WaveFiles& files) {
  State& state = *state_;
  const auto arrived = FERRY_TRY(receive_message<std::uint32_t>(stream));
  for (Source& source : state.sources->all) {
    if (source.before_wave && arrived < state.later_waves) {
      source.sender.emplace(std::move(source.before_wave->first));
      source.sent_ledger = std::move(source.before_wave->second);
    }
    source.before_wave.reset();
  }
  state.later_waves = arrived + 1;
  for (Source& source : state.sources->all) FERRY_TRY(state.send_root_again(stream, source, files));
  sync_originals();
  return {};
}

void Departure::sync_originals() const {
  if (state_->sources) local::sync_originals(state_->roots_with_originals());
}

std::vector<std::string> Departure::roots() const {
  std::vector<std::string> paths;
  if (!state_->sources) return paths;
  for (const Source& source : state_->sources->all) paths.push_back(source.path);
  return paths;
}

bool Departure::carries(const std::string& seen_path) const {
  if (!state_->sources) return false;
  const std::string path = original_of(seen_path, state_->sources->roots.aliases);
  const Source* const source = state_->sources->source_of(seen_path);
  return source != nullptr && source->sender &&
         source->sender->has_sent(relative_to(path, source->rules.root));
}

std::uint64_t Departure::sent_bytes() const {
  std::uint64_t bytes = 0;
  if (!state_->sources) return bytes;
  for (const Source& source : state_->sources->all)
    bytes += source.sender ? source.sender->sent_bytes() : 0;
  return bytes;
}

}  // namespace ferry::image::local
