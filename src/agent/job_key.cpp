#include "agent/job_key.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "agent/contact.h"
#include "base/directories.h"
#include "base/fd.h"
#include "image/files/notes.h"

namespace ferry::agent {
namespace {

std::string path_in_memory(JobId job) {
  return fmt::format("/dev/shm/ferry-key-{}", format_job_id(job));
}

// A symbolic link beside the key, since a user may have several FERRY_HOMEs.
constexpr std::string_view link_suffix = ".contact";

std::string link_in_memory(JobId job) {
  return path_in_memory(job) + std::string(link_suffix);
}

std::string keys_directory() {
  return ferry_home() + "/keys";
}

// A file server may have the key in its own $FERRY_HOME/keys. Its clients never open that.
bool is_home_local() {
  struct statfs kind{};
  return (statfs(keys_directory().c_str(), &kind) == 0 ||
          (errno == ENOENT && statfs(ferry_home().c_str(), &kind) == 0)) &&
         image::is_local_file_system(kind.f_type);
}

std::string path_on_disk(JobId job) {
  return fmt::format("{}/{}", keys_directory(), format_job_id(job));
}

std::string published_path(JobId job, const std::string& public_key) {
  return fmt::format("{}/{}.{}", jobs_directory(), format_job_id(job), public_key);
}

bool is_for_owner_alone(const struct stat& status) {
  return status.st_uid == geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

}  // namespace

Result<> store_key(const net::Credentials& credentials) {
  const Result<net::Key> stored = load_key(credentials.job);
  if (stored && stored->has_ticket(credentials.key.ticket())) return {};
  if (!is_home_local())
    return replace_file(path_in_memory(credentials.job), credentials.key.to_hex());
  FERRY_TRY(make_private_directories(keys_directory()));
  return replace_file(path_on_disk(credentials.job), credentials.key.to_hex());
}

Result<net::Key> load_key(JobId job) {
  return net::Key::load(is_home_local() ? path_on_disk(job) : path_in_memory(job));
}

void remove_key(JobId job) {
  remove_key_from_memory(job);
  unlink(path_on_disk(job).c_str());
}

void remove_own_key(JobId job) {
  is_home_local() ? remove_key(job) : remove_key_from_memory(job);
}

void remove_key_from_memory(JobId job) {
  unlink(path_in_memory(job).c_str());
  unlink(link_in_memory(job).c_str());
}

void tie_key_to_contact(JobId job, const std::string& contact_path) {
  if (access(path_in_memory(job).c_str(), F_OK) != 0) return;
  [[maybe_unused]] const int made = symlink(contact_path.c_str(), link_in_memory(job).c_str());
}

void remove_keys_without_contact() {
  std::error_code error;
  std::filesystem::directory_iterator entry("/dev/shm", error);
  for (struct stat status{}; !error && entry != decltype(entry)(); entry.increment(error)) {
    const std::filesystem::path link = entry->path();
    if (!link.filename().native().starts_with("ferry-key-") || link.extension() != link_suffix ||
        lstat(link.c_str(), &status) != 0 || status.st_uid != geteuid())
      continue;
    std::error_code no_link;
    const std::filesystem::path contact = std::filesystem::read_symlink(link, no_link);
    if (contact.parent_path() != jobs_directory() || access(contact.c_str(), F_OK) == 0 ||
        errno != ENOENT || access(jobs_directory().c_str(), F_OK) != 0)
      continue;
    unlink(std::filesystem::path(link).replace_extension().c_str());
    unlink(link.c_str());
  }
}

Result<> publish(JobId job, const std::string& public_key) {
  FERRY_TRY(open_file(published_path(job, public_key), O_WRONLY | O_CREAT | O_EXCL));
  return {};
}

void withdraw(JobId job, const std::string& public_key) {
  unlink(published_path(job, public_key).c_str());
}

// Whoever may write to the directory could give that name to any file of the user.
Result<> check_published(JobId job, const std::string& public_key) {
  const Fd directory = FERRY_TRY(open_file(jobs_directory(), O_PATH | O_DIRECTORY));
  struct stat status{};
  if (fstat(directory.get(), &status) != 0 || !is_for_owner_alone(status))
    return fail("other users may write to {0}; run chmod 700 {0}", jobs_directory());
  const std::string name = fmt::format("{}.{}", format_job_id(job), public_key);
  if (fstatat(directory.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0)
    return fail(
        "its agent does not see this host's {}; give the command on a node of the job, or where "
        "`ferry run` was given",
        jobs_directory());
  return {};
}

}  // namespace ferry::agent
