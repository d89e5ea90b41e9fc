// The restore targets that become a rank's tree. Only for use on a Tracer's thread.
//
// Only a process can give a child its parent and its session. So the main process and its wrappers
// are started while the rank still runs, for the pre-copy, and the others in the freeze.
#pragma once

#include <map>

#include "image/destination/restore_target.h"
#include "image/file_ids/restore.h"

namespace ferry::image {

// The steps, in order.
class TargetTree {
 public:
  explicit TargetTree(Process::State& rank) : rank_(rank) {}

  // The keeper has started the first process, with the other end of `lending_socket`.
  Result<> start(const TreeNodes& lineage, Fd lending_socket);
  RestoreTarget& main() { return processes_.at(lineage_.back().pid); }
  // Starts the rest, zombies too, and makes their sockets.
  Result<> complete(const TreeImage& image);

  // Without a capability, only an exec sets /proc/PID/exe. It must come before any memory.
  bool must_execute_programs() const;
  Result<> execute_main_program();  // by its path
  Result<> execute_program(const TreeNode& node, const Fd& program);

  RestoreTarget& process(const Image& image) { return processes_.at(image.pid); }
  std::vector<int> host_pids();
  OpenFiles& open_files() { return descriptors_.open_files; }
  TreeDescriptors& descriptors() { return descriptors_; }
  SocketNames& socket_names() { return socket_names_; }  // for any thread

  // Runs `step` for each of the image's processes. An error says which one has failed.
  Result<> for_each(const TreeImage& image,
                    const std::function<Result<>(RestoreTarget&, const Image&)>& step);

  Result<> compare(const TreeNodes& nodes) const;
  Result<> let_go();

 private:
  Result<> check_outline(const TreeImage& image) const;
  Result<> add(const TreeNode& node, const TreeNodes& all);
  Result<> form_groups(const TreeNodes& nodes);
  Result<> discard_signal(std::int32_t pid, int signal);
  Result<> stop_and_continue(const TreeNodes& nodes);
  Result<> make_zombies(const TreeNodes& nodes);
  Result<SocketOwner> socket_owner(std::int32_t pid);
  Result<> end_socket_owner(std::int32_t pid);
  Result<> make_sockets(const TreeImage& image);

  Process::State& rank_;
  TreeNodes lineage_;                                // not empty after start()
  std::map<std::int32_t, RestoreTarget> processes_;  // by the pids that the rank sees; no zombies
  SocketNames socket_names_;
  TreeDescriptors descriptors_;  // from complete() until they are verified
};

}  // namespace ferry::image
