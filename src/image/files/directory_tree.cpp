#include "image/files/directory_tree.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "image/proc.h"

namespace ferry::image {

namespace {

Result<DirectoryEntry> with_status(Fd descriptor, const std::string& path) {
  DirectoryEntry entry{std::move(descriptor)};
  if (!entry.descriptor || fstat(entry.descriptor.get(), &entry.status) != 0)
    return fail_errno("the destination cannot reach {}", path);
  // The host needs some for the ranks that it has. The kernel gives out the lowest free number.
  const long limit = sysconf(_SC_OPEN_MAX);
  if (entry.descriptor.get() <= limit - limit / 8) return entry;
  return fail(
      "each arriving file, such as {}, takes a descriptor, and the destination has only {}; "
      "raise `ulimit -Hn` there, or remove files",
      path, limit);
}

Fd open_name(const Directory& directory, const std::string& name, int flags) {
  return Fd(openat(directory.get(), name.c_str(), flags | O_PATH | O_NOFOLLOW | O_CLOEXEC));
}

}  // namespace

Result<DirectoryEntry> open_entry(const Directory& directory, const std::string& name) {
  const std::string path = std::filesystem::path(directory.path) / name;
  return with_status(open_name(directory, name, 0), path);
}

std::string parent_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == 0 || slash == path.npos ? "/" : path.substr(0, slash);
}

Result<DirectoryPtr> DirectoryTree::open(const std::string& path, int links_followed) {
  if (const auto known = opened_.find(path); known != opened_.end()) return known->second;
  if (path == "/") {
    Fd top = FERRY_TRY(open_file(seen_by(pid_, "/"), O_PATH));
    auto [root, status] = FERRY_TRY(with_status(std::move(top), "/"));
    return opened_[path] = std::make_shared<Directory>(Directory{"/", std::move(root), status});
  }
  DirectoryPtr parent = FERRY_TRY(open(parent_of(path), links_followed));
  if (last_name_of(path).empty()) return parent;
  DirectoryPtr child = FERRY_TRY(open_child(*parent, path, links_followed));
  return opened_[path] = std::move(child);
}

// Symbolic links are followed here and not by the kernel. The kernel would resolve an absolute link
// in the host's mounts, and would not show who owns the directories on the way.
Result<DirectoryPtr> DirectoryTree::open_child(const Directory& parent, const std::string& path,
                                               int links_followed) {
  const std::string name = last_name_of(path);
  Fd found = open_name(parent, name, O_DIRECTORY);  // this also triggers an automounter
  if (!found && errno == ENOTDIR) found = open_name(parent, name, 0);
  DirectoryEntry entry = FERRY_TRY(with_status(std::move(found), path));
  Result<> trusted = parent.trusted ? check_owner(path, entry.status) : parent.trusted;
  if (!S_ISDIR(entry.status.st_mode)) {
    errno = ENOTDIR;
    if (!S_ISLNK(entry.status.st_mode)) return fail_errno("the destination cannot reach {}", path);
    if (links_followed == links_followed_max) return fail("{} has too many links", path);
    const std::string text = link_target_at(entry.descriptor.get(), "");
    if (text.empty()) return fail_errno("cannot read the link {}", path);
    const std::string target_path = text.starts_with('/') ? text : parent_of(path) + "/" + text;
    const auto target = FERRY_TRY(open(target_path, links_followed + 1));
    if (trusted) trusted = target->trusted;
    entry = FERRY_TRY(with_status(Fd(fcntl(target->get(), F_DUPFD_CLOEXEC, 0)), path));
  }
  return std::make_shared<Directory>(
      Directory{path, std::move(entry.descriptor), entry.status, std::move(trusted)});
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
  if (stat(seen_by(pid_, path).c_str(), &now) == 0 && inode_of(now) == inode_of(status)) return {};
  return fail_transient("{} was replaced or removed at the destination during the move", path);
}

}  // namespace ferry::image
