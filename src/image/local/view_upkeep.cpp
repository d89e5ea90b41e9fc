#include "image/local/view_upkeep.h"

#include <fcntl.h>

#include "base/log.h"
#include "image/local/left_stores.h"
#include "image/proc.h"

namespace ferry::image::local {
namespace {

std::string mount_namespace_of(int pid) {
  return read_link(proc_path(pid, "ns/mnt")).value_or("");
}

}  // namespace

ViewUpkeep::ViewUpkeep(const std::vector<Bind>& binds, const std::vector<StoredRoot>& roots,
                       std::optional<ClosedView> closed)
    : binds_(binds),
      pinned_(binds),
      open_files_(closed ? closed->others_files() : std::vector<Bind>()),
      late_(roots),
      closed_(std::move(closed)) {
  if (closed_) mount_table_.reset(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
}

Result<> ViewUpkeep::mount_for(int pid) {
  const std::shared_lock lock(mutex_);
  {
    const std::scoped_lock adding(namespaces_mutex_);
    namespaces_[pid] = mount_namespace_of(pid);
  }
  if (closed_) FERRY_TRY(closed_->close(pid));
  std::vector<Bind> binds = binds_;
  for (const auto& [path, bind] : late_binds_) binds.push_back(bind);
  return bind_for(pid, binds);
}

std::vector<int> ViewUpkeep::living_ranks() const {
  std::vector<int> pids;
  for (const auto& [pid, name_space] : namespaces_) {
    if (mount_namespace_of(pid) == name_space) pids.push_back(pid);
  }
  return pids;
}

void ViewUpkeep::close_new_mounts() const {
  if (!closed_) return;
  const std::scoped_lock lock(mutex_);
  for (const int pid : living_ranks()) {
    if (const Result<> closed = closed_->close_new_mounts(pid); !closed)
      log_warning("a rank can write on a new mount: {}", closed.error().message);
  }
}

void ViewUpkeep::renew_names() {
  const std::scoped_lock lock(mutex_);
  std::vector<Bind> replaced = pinned_.take_replaced();
  const std::vector<Bind> added = late_.prepare(replaced);
  const std::vector<Bind> remade = open_files_.take_replaced();
  if (replaced.empty() && added.empty() && remade.empty()) return;
  bool has_failed = false;
  for (const int pid : living_ranks()) {
    if (const Result<> renewed = rebind_for(pid, replaced); !renewed)
      log_warning("a rank keeps the old version of a file: {}", renewed.error().message);
    if (const Result<> opened = reopen_for(pid, remade); !opened)
      log_warning("a rank cannot write a file that is new: {}", opened.error().message);
    if (const Result<> shown = bind_hidden_for(pid, added); !shown) {
      log_warning("the ranks do not see a new name: {}", shown.error().message);
      has_failed = true;
    }
  }
  late_.finish(!has_failed);
  if (has_failed) return;
  std::erase_if(late_binds_, [](const auto& entry) { return is_absent(entry.first); });
  for (const Bind& bind : added) late_binds_[bind.from] = {bind.from, bind.from, bind.is_read_only};
}

}  // namespace ferry::image::local
