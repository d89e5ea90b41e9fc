// A rank is all the processes in its keeper's pid namespace. They move together or not at all.
//
// The first process is the one that the keeper started, and its exit status is the rank's. The main
// process is the one that uses MPI. Without a wrapper they are the same.
//
// A first process that has ended with status 0 stays in the tree while others run, like a zombie,
// because a destination needs it to start them and to found their process group.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "image/memory/mmap_base.h"

namespace ferry::image {

// Each takes a few descriptors of the agent's during a move.
constexpr std::size_t tree_processes_max = 256;

// How a process is related to the others. All ids are those that the rank sees.
struct TreeNode {
  static constexpr std::int32_t keeper = 1;

  std::int32_t pid = 0;
  std::int32_t parent = keeper;
  std::int32_t group = 0;
  std::int32_t session = 0;                 // 0: the host's
  std::optional<std::int32_t> wait_status;  // of a zombie
  std::string name;
  MmapBase mmap_base;   // once read_mmap_bases() has filled it in
  std::string program;  // likewise; its path
  // These two are known in the freeze. The main process and its wrappers are started before that,
  // and then have their parent thread whether it signals them or not.
  std::int32_t parent_thread = 0;  // if that is not the main one, and its end signals this process
  bool has_continued = false;  // after a stop, and its parent can still learn that with WCONTINUED

  bool is_reaped() const { return wait_status && parent == keeper; }  // only the first can be
};

// The first process comes first, and each parent before its children.
using TreeNodes = std::vector<TreeNode>;

struct TreeMember {
  int host_pid = 0;
  TreeNode node;
  bool is_main = false;
  bool is_wrapper = false;  // an ancestor of the main process

  // Makes an error about "it" say which process that is. A process that is neither the main one
  // nor a wrapper may end at any time, so its error is transient, and of the kind child_process.
  Error explain(Error error) const;
  template <class T>
  Result<T> explain(Result<T> result) const {
    if (result) return result;
    return tl::unexpected(explain(std::move(result.error())));
  }
};

// In the order of TreeNodes.
using TreeMembers = std::vector<TreeMember>;

// `first_pid` and `main_pid` are the rank's ids. If there is no such main process, the first one
// that lives stands in. `first_exit` is the wait status of a first process that has exited. The
// list is exact only if no process runs.
Result<TreeMembers> list_tree(int keeper_pid, std::int32_t first_pid, std::int32_t main_pid,
                              std::optional<std::int32_t> first_exit);

// Whether the list has all that is in the keeper's pid namespace.
Result<bool> is_complete(int keeper_pid, const TreeMembers& members);

// The main process first, and no zombies.
TreeMembers live_members(const TreeMembers& members);

// An error names a relation that a destination cannot build.
Result<> check_shape(const TreeMembers& members);

// For stopped processes: fails if two share what only threads usually do.
Result<> check_separate(const TreeMembers& members);

Result<TreeNodes> read_mmap_bases(const TreeMembers& members);

// The own id of the thread that is this child's parent, or zero for the main thread.
std::int32_t other_thread_with_child(int parent, int child);

// False once it is ending.
bool has_own_program(int pid);

// Runs `look` at a member that may be running. An error does not count, and gives false, if the
// process has ended or executed a program meanwhile, or still has its parent's memory from vfork.
Result<bool> look_at_running(const TreeMember& member, const std::function<Result<>()>& look);

}  // namespace ferry::image
