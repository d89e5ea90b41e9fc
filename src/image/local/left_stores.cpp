#include "image/local/left_stores.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/hang_watch.h"
#include "base/log.h"
#include "base/timeouts/file_systems.h"
#include "image/files/file.h"
#include "image/files/sync.h"
#include "image/local/credentials.h"
#include "image/local/decoys.h"
#include "image/local/guarded.h"
#include "image/local/loans.h"
#include "image/local/paths.h"
#include "image/local/roots.h"
#include "image/local/status.h"
#include "image/local/store.h"
#include "image/local/tree_sender.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

std::vector<Name> names_in(const std::string& path) {
  const Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory) keep_access_time(directory.get());
  return list_names(directory.get()).value_or(std::vector<Name>());
}

// A store without its lock is either just being made, or has been damaged.
bool is_left(const std::string& directory) {
  const std::optional<Status> status = status_at(AT_FDCWD, directory);
  if (!status) return false;
  const Fd lock = open_guarded(directory + "/lock", O_RDONLY).value_or(Fd());
  if (lock) return flock(lock.get(), LOCK_SH | LOCK_NB) == 0;
  return errno == ENOENT && status->times.changed < unix_time() - timeouts::store_creation;
}

Result<Fd> lock_store(const std::string& directory) {
  const std::string path = directory + "/lock";
  Result<Fd> lock = open_guarded(path, O_RDONLY);
  if (is_missing(lock) && is_left(directory)) lock = open_guarded(path, O_RDONLY | O_CREAT);
  if (lock ? flock(lock->get(), LOCK_EX | LOCK_NB) == 0 : !is_missing(lock)) return lock;
  return tl::unexpected(
      Error{"another agent still holds the job's copy, so try again in a minute", EWOULDBLOCK});
}

std::vector<std::string> left_stores_in(const std::string& root) {
  const WorkingAt working(root);
  std::vector<std::string> found = stores_in(root);
  std::erase_if(found, std::not_fn(is_left));
  return found;
}

}  // namespace

std::vector<std::string> stores_in(const std::string& root) {
  std::vector<std::string> found;
  for (const Name& name : names_in(root)) {
    // What cli/rejoin/old_files.h has set aside is the user's to remove.
    if (!name.text.starts_with(store_prefix) ||
        has_prefix_and_id(name.text, std::string(store_prefix) + "old-"))
      continue;
    const std::string directory = joined(root, name.text);
    const std::optional<Status> status = status_at(AT_FDCWD, directory);
    if (status && S_ISDIR(status->mode) && status->owner == geteuid()) found.push_back(directory);
  }
  return found;
}

void remove_unfinished_stores(const std::string& root) {
  for (const std::string& directory : left_stores_in(root)) {
    if (!is_unfinished(directory)) continue;
    log_info("removing {}, which an unfinished move has left", directory);
    if (const Result<> removed = remove_stored_root({directory}); !removed)
      log_warning("{}", removed.error().message);
  }
}

Result<std::vector<std::string>> find_stores(const Scope& scope) {
  Scope lenient = scope;
  lenient.accepted.names.emplace_back(name_of(Loss::local_files));
  const Disks here = FERRY_TRY(describe_disks());
  const Roots roots = FERRY_TRY(find_roots(lenient, here, Disks()));
  std::set<std::string> places(roots.paths.begin(), roots.paths.end());
  places.insert(roots.work_directories.begin(), roots.work_directories.end());
  std::vector<std::string> stores;
  for (const std::string& root : places) {
    const WorkingAt working(root);
    remove_unfinished_stores(root);
    std::ranges::move(stores_in(root), std::back_inserter(stores));
  }
  return stores;
}

bool is_absent(const std::string& path) {
  return !status_at(AT_FDCWD, path) && (errno == ENOENT || errno == ENOTDIR);
}

// Without the lock, a second process could take a store that is being removed for one whose group
// has removed its files.
Result<std::shared_ptr<Store>> take_store(const std::string& directory) {
  const WorkingAt working(directory);
  std::vector<HeldRoot> held(1);
  Result<Fd> lock = lock_store(directory);
  if (is_absent(directory)) return nullptr;
  held[0].locks.push_back(FERRY_TRY(std::move(lock)));
  held[0].place = FERRY_TRY(hold_directory(directory));
  Result<StoredRoot> root = read_stored_root(directory);
  if (is_missing(root) && is_unfinished(directory)) {
    FERRY_TRY(remove_stored_root({directory}));
    return nullptr;
  }
  held[0].stored = FERRY_TRY(std::move(root));
  return std::make_shared<Store>(std::move(held), std::vector<std::string>());
}

// Device numbers change with a boot. The top directory's inode and time of birth do not.
std::uint64_t disk_of(std::string path) {
  while (path != "/" && is_absent(path)) path = directory_of(path);
  const Fd nearest(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (nearest && is_in_memory(nearest.get())) return 0;
  Status top = status_at(AT_FDCWD, path).value_or(Status());
  for (; path != directory_of(path); path = directory_of(path)) {
    const std::optional<Status> above = status_at(AT_FDCWD, directory_of(path));
    if (!above || above->id.device != top.id.device) break;
    top = *above;
  }
  return digest_of(as_bytes(fmt::format("{} {} {}", path, top.id.inode, top.times.born.count())));
}

Result<> check_intact(const StoredRoot& root, Decoys decoys) {
  std::vector<const char*> names(store_files.begin(), store_files.end());
  names.push_back("tree");
  const std::optional<std::string> decoy = find_taken_decoy(root);
  if (decoy && decoys == Decoys::count) names.push_back(decoy->c_str());
  for (const char* name : names) {
    if (status_at(AT_FDCWD, held_path(root.file(name)))) continue;
    if (errno == ENOMEM) return fail_transient("too little memory to look at {}", root.file(name));
    return fail(
        "the job's copy of {} is damaged, so its files may be incomplete: {}: {}; keep cleaners "
        "and epilogs out of {}/{}*",
        root.record.root, root.file(name), std::strerror(errno), directory_of(root.directory),
        store_prefix);
  }
  return {};
}

// The mark must be on the disk before the first file goes.
Result<> remove_stored_root(const StoredRoot& root) {
  const WorkingAt working(root.directory);
  const Result<GuardedDirectory> store = reach_guarded(root.directory);
  if (!store && (errno == ELOOP || errno == EPERM)) return tl::unexpected(store.error());
  chmod_guarded(root.directory, S_IRWXU);
  FERRY_TRY(give_back(root));
  if (rename_guarded(root.file("record"), root.file(unfinished_mark)))
    FERRY_TRY(sync_file(held_path(root.directory), root.directory));
  leave_credentials(root);
  const Fd above =
      store ? Fd(openat(store->place.get(), "..", O_PATH | O_DIRECTORY | O_CLOEXEC))
            : open_guarded(directory_of(root.directory), O_PATH | O_DIRECTORY).value_or(Fd());
  const std::string name = last_name_of(root.directory);
  if (store) FERRY_TRY(remove_tree(store->place.get(), "tree"));
  // Whoever owns the directory above may have given that name to something else.
  const auto named = status_at(above.get(), name);
  const auto own = store ? status_at(store->place.get(), "") : std::nullopt;
  const bool is_others = named && own && named->id != own->id;
  // A last look for early copies may just have been making a decoy.
  if (above && !is_others && !remove_tree(above.get(), name))
    FERRY_TRY(remove_tree(above.get(), name));
  FERRY_TRY(sync_files({root.directory}));  // or a loss of power would bring it back
  for (const std::string& path : root.record.made_directories) unlink_guarded(path, AT_REMOVEDIR);
  return {};
}

}  // namespace ferry::image::local
