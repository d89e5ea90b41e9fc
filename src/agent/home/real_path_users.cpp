#include "agent/home/real_path_users.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "agent/process_marks.h"
#include "image/disk_identity.h"
#include "image/local/left_stores.h"
#include "image/local/paths.h"

namespace ferry::agent::home {
namespace {

std::string mark_prefix() {
  return fmt::format("ferry-ranks {:x} ", image::own_disk_identity().mount_namespace);
}

std::string mark_of(JobId job) {
  return fmt::format("{}{:x}", mark_prefix(), job);
}

bool has_taken_name(const image::home::SurveyedRoot& root) {
  return std::ranges::any_of(root.versions.after, [&](const auto& file) {
    return !S_ISDIR(file.second.mode) &&
           !image::local::is_absent(image::local::joined(root.stored.record.root, file.first));
  });
}

}  // namespace

Fd mark_use_of_real_paths(JobId job) {
  return Fd(memfd_create(mark_of(job).c_str(), MFD_CLOEXEC));
}

bool clashes_with_running_job(const image::home::Parcel& parcel, JobId job) {
  const auto marks = find_process_marks(mark_prefix());
  const auto is_other_job = [&](const ProcessMark& mark) {
    return mark.user == geteuid() && mark.name != mark_of(job);
  };
  return (!marks || std::ranges::any_of(*marks, is_other_job)) &&
         std::ranges::any_of(parcel, has_taken_name);
}

}  // namespace ferry::agent::home
