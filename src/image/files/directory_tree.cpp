#include "image/files/directory_tree.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <filesystem>
#include <mutex>

#include "image/files/shared_registry.h"
#include "image/files/unfinished_directories.h"
#include "image/proc.h"

namespace ferry::image {

class CreatedDirectory {
 public:
  CreatedDirectory(DirectoryPtr parent, std::string name)
      : parent_(std::move(parent)), name_(std::move(name)) {}
  CreatedDirectory(const CreatedDirectory&) = delete;
  ~CreatedDirectory() {
    if (!kept) unlinkat(parent_->get(), name_.c_str(), AT_REMOVEDIR);
  }

  std::atomic<bool> kept = false;

 private:
  DirectoryPtr parent_;
  std::string name_;
};

namespace {

// Ranks that arrive together often need the same missing directory.
SharedRegistry<CreatedDirectory> created_directories;

// This mutex makes two pairs of steps atomic for the other arrivals: creating a directory and
// registering it, and dropping its last reference and removing it.
std::recursive_mutex creation_mutex;

DirectoryPtr share(Directory directory) {
  return {new Directory(std::move(directory)), [](const Directory* unused) {
            const std::lock_guard lock(creation_mutex);
            delete unused;
          }};
}

// An arrival that has aborted may have removed the directory since it was opened.
Result<DirectoryPtr> with_created(const Directory& parent, Directory directory) {
  const std::lock_guard lock(creation_mutex);
  directory.created =
      created_directories.find({inode_of(parent.status), base_name(directory.path)});
  struct statx now{};
  // The mutex must not wait for a file server.
  const int flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
  if (statx(directory.get(), "", flags, STATX_NLINK, &now) != 0 || now.stx_nlink > 0)
    return share(std::move(directory));
  errno = ENOENT;
  return fail_errno("the destination cannot reach {}", directory.path);
}

// Nothing if the directory exists already.
Result<std::shared_ptr<CreatedDirectory>> create_in(const DirectoryPtr& parent,
                                                    const std::string& path) {
  const std::string name = base_name(path);
  const std::lock_guard lock(creation_mutex);
  if (mkdirat(parent->get(), name.c_str(), S_IRWXU) == 0) {
    mark_unfinished(path_to(parent->get()) + "/" + name);
    return created_directories.find_or_add({inode_of(parent->status), name},
                                           std::make_shared<CreatedDirectory>(parent, name));
  }
  if (errno == EEXIST) return nullptr;
  return fail_errno("cannot create the directory {}", path);
}

Result<DirectoryEntry> with_status(Fd descriptor, const std::string& path) {
  DirectoryEntry entry{std::move(descriptor)};
  if (!entry.descriptor || fstat(entry.descriptor.get(), &entry.status) != 0)
    return fail_errno("the destination cannot reach {}", path);
  FERRY_TRY(check_descriptors_left(entry.descriptor.get(), path));
  return entry;
}

Fd open_name(const Directory& directory, const std::string& name, int flags) {
  return Fd(openat(directory.get(), name.c_str(), flags | O_PATH | O_NOFOLLOW | O_CLOEXEC));
}

}  // namespace

Result<DirectoryEntry> open_entry(const Directory& directory, const std::string& name) {
  const std::string path = std::filesystem::path(directory.path) / name;
  return with_status(open_name(directory, name, 0), path);
}

std::string read_link(const DirectoryEntry& link) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = readlinkat(link.descriptor.get(), "", target.data(), target.size());
  target.resize(std::max<ssize_t>(size, 0));
  return target;
}

// The kernel gives out the lowest free number.
Result<> check_descriptors_left(int newest, const std::string& path) {
  const long limit = sysconf(_SC_OPEN_MAX);
  if (newest <= limit - limit / 8) return {};
  return fail(
      "each arriving file, such as {}, takes a descriptor, and the destination has only {}; "
      "raise `ulimit -Hn` there, or remove files",
      path, limit);
}

std::string parent_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == 0 || slash == path.npos ? "/" : path.substr(0, slash);
}

std::string base_name(const std::string& path) {
  return path.substr(path.rfind('/') + 1);
}

Result<DirectoryPtr> DirectoryTree::open(const std::string& path, int links_followed) {
  if (const auto known = opened_.find(path); known != opened_.end()) return known->second;
  if (path == "/") return opened_[path] = FERRY_TRY(open_root());
  DirectoryPtr parent = FERRY_TRY(open(parent_of(path), links_followed));
  if (base_name(path).empty()) return parent;
  DirectoryPtr child = FERRY_TRY(open_child(*parent, path, links_followed));
  return opened_[path] = std::move(child);
}

Result<DirectoryPtr> DirectoryTree::open_root() const {
  Fd opened = FERRY_TRY(open_file(seen_by(pid_, "/"), O_PATH));
  DirectoryEntry root = FERRY_TRY(with_status(std::move(opened), "/"));
  return std::make_shared<Directory>(Directory{"/", std::move(root.descriptor), root.status});
}

// Symbolic links are followed here and not by the kernel. The kernel would resolve an absolute link
// in the host's mounts, and would not show who owns the directories on the way.
Result<DirectoryPtr> DirectoryTree::open_child(const Directory& parent, const std::string& path,
                                               int links_followed) {
  const std::string name = base_name(path);
  Fd found = open_name(parent, name, O_DIRECTORY);  // this also triggers an automounter
  if (!found && errno == ENOTDIR) found = open_name(parent, name, 0);
  DirectoryEntry entry = FERRY_TRY(with_status(std::move(found), path));
  if (remove_if_unfinished(path_to(parent.get()) + "/" + name, entry.status))
    return open_child(parent, path, links_followed);
  Result<> trusted = parent.trusted ? check_owner(path, entry.status) : parent.trusted;
  if (!S_ISDIR(entry.status.st_mode)) {
    errno = ENOTDIR;
    if (!S_ISLNK(entry.status.st_mode)) return fail_errno("the destination cannot reach {}", path);
    if (links_followed == links_followed_max) return fail("{} has too many links", path);
    const std::string text = read_link(entry);
    if (text.empty()) return fail_errno("cannot read the link {}", path);
    const std::string target_path = text.starts_with('/') ? text : parent_of(path) + "/" + text;
    const auto target = FERRY_TRY(open(target_path, links_followed + 1));
    if (trusted) trusted = target->trusted;
    entry = FERRY_TRY(with_status(Fd(fcntl(target->get(), F_DUPFD_CLOEXEC, 0)), path));
  }
  return with_created(parent,
                      {path, std::move(entry.descriptor), entry.status, std::move(trusted)});
}

Result<DirectoryPtr> DirectoryTree::writable_ancestor(const std::string& path) {
  Result<DirectoryPtr> found = open(parent_of(path));
  for (std::string step = parent_of(path); is_missing(found) && step != "/";)
    found = open(step = parent_of(step));
  DirectoryPtr directory = FERRY_TRY(std::move(found));
  if (faccessat(directory->get(), ".", W_OK | X_OK, 0) != 0)
    return fail_errno("the destination lacks {}, and cannot make it in {}", path, directory->path);
  FERRY_TRY(directory->trusted);
  return directory;
}

Result<DirectoryPtr> DirectoryTree::create(
    const std::string& path, const std::function<void(const std::string&)>& announce) {
  Result<DirectoryPtr> found = open(path);
  if (is_missing(found) && path != "/") {
    const DirectoryPtr parent = FERRY_TRY(create(parent_of(path), announce));
    announce(path);
    const auto created = FERRY_TRY(create_in(parent, path));  // open() takes a reference to it
    found = open(path);
  }
  if (found) FERRY_TRY((*found)->trusted);
  return found;
}

Result<> DirectoryTree::check_owner(const std::string& path, const struct stat& status) const {
  const uid_t owner = status.st_uid;
  if (owner == 0 || owner == geteuid() ||
      std::ranges::binary_search(trusted_owners_, PathOwner{path, owner}))
    return {};
  return fail("{} at the destination belongs to user {}, and at the source it does not", path,
              owner);
}

Result<> DirectoryTree::check_name(const std::string& path, const struct stat& status) const {
  struct stat now{};
  const int flags = S_ISLNK(status.st_mode) ? AT_SYMLINK_NOFOLLOW : 0;
  if (fstatat(AT_FDCWD, seen_by(pid_, path).c_str(), &now, flags) == 0 &&
      inode_of(now) == inode_of(status))
    return {};
  return fail_transient("{} was replaced or removed at the destination during the move", path);
}

std::set<std::string> DirectoryTree::created_paths() const {
  std::set<std::string> paths;
  for (const auto& [path, directory] : opened_) {
    if (directory->created && !directory->created->kept) paths.insert(path);
  }
  return paths;
}

void DirectoryTree::keep(const std::string& path) {
  finish_directory(opened_.at(path)->get());
  opened_.at(path)->created->kept = true;
}

bool is_made_by_arrival(const std::string& path) {
  struct stat parent{};
  if (stat(parent_of(path).c_str(), &parent) != 0) return false;
  const std::lock_guard lock(creation_mutex);
  return created_directories.find({inode_of(parent), base_name(path)}) != nullptr;
}

}  // namespace ferry::image
