#include "agent/home/store_links.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>

#include "agent/boot.h"
#include "image/home/store_marks.h"
#include "image/local/in_time.h"
#include "image/local/left_stores.h"
#include "image/local/status.h"
#include "image/local/store_name.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::agent::home {
namespace {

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

Result<std::optional<FoundDuty>> follow(const std::string& link) {
  const auto status = local::status_at(AT_FDCWD, link);
  const std::string text = FERRY_TRY(image::read_link(link));
  if (!text.starts_with(own_host())) return std::nullopt;
  const std::string directory = text.substr(text.find(':') + 1);
  if (!status || status->owner == geteuid() || !waits({directory}, status->owner))
    return std::nullopt;
  return FoundDuty{
      status->owner,
      directory +
          " has files of a job that are not at home yet; that user must run `ferry recover`"};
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
  return duties;
}

}  // namespace ferry::agent::home
