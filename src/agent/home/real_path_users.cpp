#include "agent/home/real_path_users.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "agent/process_marks.h"
#include "image/disk_identity.h"
#include "image/local/changes.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"
#include "image/proc.h"

namespace ferry::agent::home {
namespace {

std::string mark_prefix() {
  return fmt::format("ferry-ranks {:x} ", image::own_disk_identity().mount_namespace);
}

std::string mark_of(JobId job) {
  return fmt::format("{}{:x}", mark_prefix(), job);
}

constexpr const char* telling_mark = "ferry-tells-of-ranks";

// An agent of ferry 0.2 shows only that it serves a job.
bool has_untelling_agent() {
  const auto earlier = find_process_marks(drain_socket_prefix);
  const auto telling = find_process_marks(telling_mark);
  auto agents = find_process_marks(drain_socket_prefix);
  if (!earlier || !telling || !agents) return true;
  // Only these have been there throughout the second search.
  std::erase_if(*agents, [&](const ProcessMark& agent) {
    return std::ranges::count(*earlier, agent.pid, &ProcessMark::pid) == 0;
  });
  const auto mounts_of = [](int pid) {
    return image::read_link(image::proc_path(pid, "ns/mnt")).value_or("");
  };
  return std::ranges::any_of(*agents, [&](const ProcessMark& agent) {
    return agent.user == geteuid() && agent.pid != getpid() &&
           std::ranges::count(*telling, agent.pid, &ProcessMark::pid) == 0 &&
           mounts_of(agent.pid) == mounts_of(getpid());
  });
}

bool has_taken_name(const std::string& root, const image::local::FileStates& files,
                    EqualFile equal) {
  return std::ranges::any_of(files, [&](const auto& file) {
    const std::string path = image::local::joined(root, file.first);
    if (S_ISDIR(file.second.mode) || image::local::is_absent(path)) return false;
    if (equal == EqualFile::clashes) return true;
    const auto here = image::local::read_state(path).value_or(std::nullopt);
    return !here || !have_equal_contents(*here, file.second);
  });
}

}  // namespace

Fd mark_use_of_real_paths(JobId job) {
  return Fd(memfd_create(mark_of(job).c_str(), MFD_CLOEXEC));
}

Fd mark_as_telling() {
  return Fd(memfd_create(telling_mark, MFD_CLOEXEC));
}

bool clashes_with_running_job(const std::string& root, const image::local::FileStates& files,
                              JobId job, EqualFile equal) {
  const auto marks = find_process_marks(mark_prefix());
  const auto is_other_job = [&](const ProcessMark& mark) {
    return mark.user == geteuid() && mark.name != mark_of(job);
  };
  return (!marks || std::ranges::any_of(*marks, is_other_job) || has_untelling_agent()) &&
         has_taken_name(root, files, equal);
}

}  // namespace ferry::agent::home
