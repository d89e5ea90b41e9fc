#include "agent/home/store_links.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>

#include "agent/boot.h"
#include "image/home/store_marks.h"
#include "image/local/disks.h"
#include "image/local/in_time.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/local/store_name.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::agent::home {
namespace {

namespace fs = std::filesystem;
namespace local = image::local;

constexpr const char* in_memory = "/run/lock";
constexpr const char* on_disk = "/tmp";

std::string prefix_in(const char* place) {
  return fmt::format("{}/{}link-", place, local::store_prefix);
}

// It begins a link's text, since several hosts may see one directory.
std::string own_host() {
  return fmt::format("{:x}-{}:", boot_number(), network_namespace_cookie());
}

std::string link_to(const std::string& directory, const char* place) {
  return fmt::format("{}{:016x}", prefix_in(place), image::digest_of(as_bytes(directory)));
}

// Its user may have made anything of it, so nothing here is read, or opened unless it is a file.
bool waits(const local::StoredRoot& root, uid_t user) {
  const auto status = local::status_at(AT_FDCWD, root.file("lock"));
  if (!status || status->owner != user || !S_ISREG(status->mode) ||
      local::is_absent(root.file("record")) || has_mark(root, image::home::StoreMark::kept))
    return false;
  const Result<Fd> lock = open_file(root.file("lock"), O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  return lock && flock(lock->get(), LOCK_SH | LOCK_NB) == 0;
}

Result<std::vector<std::string>> list_links(const char* place) {
  const std::string prefix = prefix_in(place);
  std::vector<std::string> links;
  for (const auto& entry : std::filesystem::directory_iterator(place)) {
    if (entry.path().native().starts_with(prefix)) links.push_back(entry.path());
  }
  return links;
}

std::optional<FoundDuty> duty_for(const std::string& directory, uid_t user) {
  if (user == geteuid() || !waits({directory}, user)) return std::nullopt;
  return FoundDuty{
      user, directory +
                " has files of a job that are not at home yet; that user must run `ferry recover`"};
}

// Each root has a store, whether or not the job has had a file there.
bool has_data(const local::StoredRoot& root) {
  std::error_code error;
  if (!fs::is_directory(fs::symlink_status(root.tree(), error))) return false;
  for (fs::recursive_directory_iterator entry(root.tree(), error), end; !error && entry != end;
       entry.increment(error)) {
    const auto status = local::status_at(AT_FDCWD, entry->path());
    if (status && S_ISREG(status->mode) && status->size > 0) return true;
  }
  return false;
}

// In that directory, and so many levels below it on the same disk.
std::optional<FoundDuty> search(int above, const std::string& name, const std::string& path,
                                const std::set<std::string>& mount_points, int levels) {
  const std::optional<local::Status> status = local::status_at(above, name);
  if (!status || !S_ISDIR(status->mode)) return std::nullopt;
  if (local::has_prefix_and_id(name, local::store_prefix))
    return has_data({path}) ? duty_for(path, status->owner) : std::nullopt;
  if (levels < 0) return std::nullopt;
  const Fd directory(openat(above, name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  for (const auto& entry :
       local::list_names(directory.get()).value_or(std::vector<local::Name>())) {
    if (!entry.may_be_directory || (levels == 0 && !local::is_store_name(entry.text))) continue;
    const std::string below = local::joined(path, entry.text);
    if (mount_points.contains(below)) continue;
    if (auto duty = search(directory.get(), entry.text, below, mount_points, levels - 1))
      return duty;
  }
  return std::nullopt;
}

// A link lasts for one boot, and ferry 0.2 has left none. A root is a mount or an entry of one, or
// on the system's disk a directory like /var/tmp.
std::vector<FoundDuty> search_local_disks() {
  const image::Mounts mounts = local::describe_disks().value_or(local::Disks()).mounts;
  std::set<std::string> points;
  for (const image::Mount& mount : mounts) points.insert(mount.point);
  for (const std::string& point : points) {
    if (!image::is_on_local_disk(point, mounts)) continue;
    const auto found = local::in_time([point, points]() -> Result<std::optional<FoundDuty>> {
      return search(AT_FDCWD, point, point, points, point == "/" ? 2 : 1);
    });
    if (found && *found) return {**found};
  }
  return {};
}

Result<std::optional<FoundDuty>> follow(const std::string& link) {
  const auto status = local::status_at(AT_FDCWD, link);
  const std::string text = FERRY_TRY(image::read_link(link));
  if (!text.starts_with(own_host())) return std::nullopt;
  const std::string directory = text.substr(text.find(':') + 1);
  return status ? duty_for(directory, status->owner) : std::nullopt;
}

}  // namespace

void link_store(const std::string& directory, bool may_use_disk) {
  static const std::string host = own_host();
  const std::string text = host + directory;
  if (symlink(text.c_str(), link_to(directory, in_memory).c_str()) != 0 && errno != EEXIST &&
      may_use_disk)
    std::ignore = symlink(text.c_str(), link_to(directory, on_disk).c_str());
}

void unlink_store(const std::string& directory) {
  for (const char* place : {in_memory, on_disk}) unlink(link_to(directory, place).c_str());
}

std::vector<FoundDuty> find_stores_of_other_users() {
  std::vector<FoundDuty> duties;
  for (const char* place : {in_memory, on_disk}) {
    const auto links = local::in_time([place] { return list_links(place); });
    for (const std::string& link : links.value_or(std::vector<std::string>())) {
      if (const auto duty = local::in_time([link] { return follow(link); }).value_or(std::nullopt))
        duties.push_back(*duty);
    }
  }
  return duties.empty() ? search_local_disks() : duties;
}

}  // namespace ferry::agent::home
