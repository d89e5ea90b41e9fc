#include "agent/hosting/preload_check.h"

#include <algorithm>

#include "base/timeouts/job.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

using Strays = std::map<Rank, std::string>;

// A preloaded library is mapped before any library that the program needs, such as the C library.
// Only the program itself comes earlier, and under `ldd` that may be the MPI's library. The list of
// mappings is cut short if the process ends during the read. The stack follows all libraries, so it
// shows that the list is complete.
bool has_mpi_without_ferry(int pid) {
  const std::string maps = image::read_proc(pid, "maps").value_or("");
  const auto has = [&](std::string_view name) { return maps.find(name) != maps.npos; };
  return (has("/libmpi.so") || has("/libmpich")) && (has("/libc.so") || has("/libc-")) &&
         !has("/libferry.so") && has("[stack]");
}

Strays find_stray(const PreloadCheck::Pids& pids) {
  for (const auto& [rank, eldest] : pids) {
    for (const int pid : image::with_descendants(eldest)) {
      if (has_mpi_without_ferry(pid))
        return {{rank, image::read_link(image::proc_path(pid, "exe")).value_or("its program")}};
    }
  }
  return {};
}

}  // namespace

void PreloadCheck::on_rank_started() {
  last_start_ = Clock::now();
  if (worker_) return;
  worker_.emplace(loop_);
  look_soon();
}

void PreloadCheck::look_soon() {
  timer_.after(std::clamp((Clock::now() - last_start_) / 4, timeouts::preload_check_interval_min,
                          timeouts::preload_check_interval_max),
               [this] { look(); });
}

void PreloadCheck::look() {
  const Pids pids = handlers_.unheard();
  if (pids.empty()) return worker_.reset();
  worker_->run([pids] { return Result<Strays>(find_stray(pids)); },
               [this](const Result<Strays>& strays) {
                 look_soon();
                 for (const auto& [rank, program] : strays.value_or(Strays()))
                   handlers_.on_stray(rank, program);
               });
}

}  // namespace ferry::agent
