#include "agent/home/left_seals.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "agent/contact.h"
#include "agent/home/returns_directory.h"
#include "agent/process_marks.h"
#include "base/directories.h"
#include "base/random.h"
#include "base/text.h"
#include "image/home/early_copies.h"
#include "image/local/disks.h"
#include "image/local/early_list.h"
#include "image/local/in_time.h"
#include "image/local/paths.h"

namespace ferry::agent::home {
namespace {

namespace local = image::local;
using local::MarkId;

constexpr std::string_view seal_mark_prefix = "ferry-seals ";

// A seal is at the top of a root, which is one of these or lies above it.
Result<std::set<std::string>> places_of_seals(const protocol::JobSpec& spec, NodeId self) {
  std::vector<std::string> directories = directories_of(spec);
  directories.insert(directories.end(), local::standard_sites.begin(), local::standard_sites.end());
  for (const std::string& entry : spec.part_of(spec.first_ranks_on(self).front()).environment) {
    if (entry.starts_with("TMPDIR=")) directories.push_back(entry.substr(entry.find('=') + 1));
  }
  const image::Mounts mounts = FERRY_TRY(local::describe_disks()).mounts;
  std::set<std::string> places;
  for (const std::string& directory : directories) {
    std::error_code failed;
    for (std::string path = std::filesystem::weakly_canonical(directory, failed);
         path.size() > 1 && path.starts_with('/'); path = local::directory_of(path)) {
      if (image::is_on_local_disk(path, mounts)) places.insert(path);
    }
  }
  return places;
}

bool has_worked_in(const local::Seal& seal, const std::vector<std::string>& directories) {
  return std::ranges::any_of(seal.directories, [&](const std::string& earlier) {
    return std::ranges::count(directories, earlier) > 0;
  });
}

// Gives the refusal, if any.
Result<std::string> judge_seals(const protocol::JobSpec& spec, NodeId self) {
  for (const std::string& root : FERRY_TRY(places_of_seals(spec, self))) {
    for (const MarkId id : local::seals_in(root)) {
      const std::optional<local::Seal> seal = local::read_seal(root, id);
      if (!seal || std::ranges::count(spec.records.jobs, seal->job) > 0 ||
          std::ranges::count(seals_of_living_agents(), id) > 0)
        continue;
      if (spec.records.id != 0 && seal->records_id == spec.records.id) {
        image::home::show_removed_files(root, id, seal->job);
        local::remove_early_list(root, id);
        local::remove_seal(root, id);
      } else if (has_worked_in(*seal, directories_of(spec))) {
        return fmt::format(
            "job {} has not brought its local files back, so those in {} may be outdated, and this "
            "$FERRY_HOME has no record of it. Run `ferry recover` where that job was launched, or "
            "`ferry recover --host` with its nodes. If the files are right, remove {}",
            format_job_id(seal->job), root, local::seal_path(root, id));
      }
    }
  }
  return "";
}

}  // namespace

Fd mark_seals_as_live(MarkId id) {
  return Fd(memfd_create(fmt::format("{}{:x}", seal_mark_prefix, id).c_str(), MFD_CLOEXEC));
}

std::vector<MarkId> seals_of_living_agents() {
  std::vector<MarkId> ids;
  for (const ProcessMark& mark :
       find_process_marks(seal_mark_prefix).value_or(std::vector<ProcessMark>())) {
    const auto id = parse_number<MarkId>(mark.name.substr(seal_mark_prefix.size()), 16);
    if (id && mark.user == geteuid()) ids.push_back(*id);
  }
  return ids;
}

// A directory of records that has been lost and made anew gets a new id.
std::uint64_t id_of_records() {
  const std::string path = records_directory() + ".id";
  std::ignore = make_private_directories(ferry_home());
  if (mkdir(records_directory().c_str(), S_IRWXU) == 0) unlink(path.c_str());
  std::error_code failed;
  std::filesystem::create_symlink(fmt::format("{:x}", random_number()), path, failed);
  return parse_number<std::uint64_t>(std::filesystem::read_symlink(path, failed).string(), 16)
      .value_or(0);
}

protocol::KnownRecords read_known_records() {
  const std::uint64_t id = id_of_records();
  const auto paths = list_files({}, "");
  if (!paths) return {};
  std::set<JobId> jobs;
  for (const std::string& path : *paths) {
    const std::string name = image::last_name_of(path);
    if (const auto job = parse_number<JobId>(name.substr(0, name.find('.')), 16)) jobs.insert(*job);
  }
  return {id, {jobs.begin(), jobs.end()}};
}

// A disk that hangs says nothing, and the job may not need it.
Result<> check_left_seals(const protocol::JobSpec& spec, NodeId self) {
  const auto refusal = local::in_time([spec, self] { return judge_seals(spec, self); });
  return refusal && !refusal->empty() ? fail("{}", *refusal) : Result<>();
}

std::vector<std::string> places_of_spare_seal() {
  return {"/dev/shm", ferry_home()};
}

MarkId spare_seal_id(MarkId seal) {
  return ~seal;
}

}  // namespace ferry::agent::home
