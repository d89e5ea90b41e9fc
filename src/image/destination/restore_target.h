// An empty process in new namespaces, into which the moving process is restored. Only for use on a
// Tracer's thread.
#pragma once

#include "image/descriptors/lock_handover.h"
#include "image/descriptors/table.h"
#include "image/destination/rebuilt_smaps.h"
#include "image/image.h"

namespace ferry::image {

// If the signal is then ignored, this also discards one that is pending.
void set_signal_action(Calls& calls, int signal, sighandler_t handler);

// The methods are the steps of a restore, in order.
class RestoreTarget {
 public:
  RestoreTarget(Process::State& process, Tracee tracee, Fd lending_socket)
      : process_(process), tracee_(std::move(tracee)), fd_passer_(std::move(lending_socket)) {}

  Result<> empty(const MmapBase& mmap_base);
  // Until make_room(): starts another restore target, which has not been emptied. It is a child of
  // this one, or of this one's parent if the node's parent is the keeper.
  Result<RestoreTarget> fork(const TreeNode& node);
  bool is_empty() const { return early_.mappings.empty() && threads_.empty(); }
  Tracee& tracee() { return tracee_; }
  SocketOwner as_socket_owner() { return {tracee_, fd_passer_}; }  // until open_descriptors()
  Result<> make_early_room(Layout early, const FileRestorer& files);

  // For a replay: these lay out the snapshot, start its twin, and clear what the twin has left.
  Ranges early_part_kept_in(const Layout& layout) const;
  Result<> change_layout(const Layout& layout, const Ranges& kept, const MappedFiles& files);
  Result<int> fork_twin(const Image& snapshot, int fd_socket);  // as Twin::start() takes it
  Result<> take_over_from_twin(Layout kept);                    // which becomes the early layout

  Result<> make_room(const Image& image, const FileRestorer& files, OpenFiles& open_files);
  Result<> keep_pages_small(const Ranges& sparse_blocks);

  // The pages are written here.
  const RemoteMemory& memory() const { return tracee_.memory(); }

  Result<> drop_pages(const Ranges& pages);
  Result<> finish_address_space(const Image& image, const FileRestorer& files);
  Result<> start_threads(const Image& image, const NodeMap& node_map);
  Result<> open_descriptors(const Image& image, DescriptorSources sources);

  Result<> take_available_locks(const Image& image) {
    return locks_.take_available(tracee_, image.resources.descriptors);
  }
  // Applies the settings that would have hindered the earlier steps, and compares the result with
  // the image.
  Result<> make_ready(const Image& image);
  Result<> compare_memory(const Image& image);

  // After the commit.
  bool needs_source_locks() const { return locks_.needs_source(); }
  void share_remaining_locks(const LockNews& news) { locks_.share_remaining(tracee_, news); }
  Result<std::string> take_remaining_locks(const LockNews& news) {
    return locks_.take_remaining(tracee_, news);
  }
  PendingSignals signals_from_outside() const;  // that have come since finish()

 private:
  void advise_early_memory(Calls& calls, int advice) const;
  Result<> enter_directory(Calls& calls, const std::string& path, const FileRestorer& files);
  Result<> restore_threads(const Image& image);
  Result<> restore_numa_policies(const Image& image, const NodeMap& node_map);
  Result<> compare_threads_with(const Image& image);
  Result<> resume_timeouts(const Image& image);
  Duration now() const { return read_clocks(process_.identity->clocks).monotonic; }

  Process::State& process_;
  Tracee tracee_;
  FdPasser fd_passer_;
  LockHandover locks_;
  std::vector<Range> parked_vdso_;

  Layout early_;
  RebuiltSmaps smaps_;
  HostThreadIds threads_;
  std::vector<int> host_ids_;  // in the image's order
  PendingSignals restored_signals_;
};

}  // namespace ferry::image
