#include "image/process_tree.h"

#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/refusal.h"
#include "image/keeper/privileged_requests.h"
#include "image/proc.h"
#include "image/threads/thread.h"

namespace ferry::image {
namespace {

// In /proc/PID/stat.
constexpr std::size_t parent_field = 4;
constexpr std::size_t stack_start_field = 28;
constexpr std::size_t exit_signal_field = 38;
constexpr std::size_t exit_status_field = 52;

// The NS lines end in the id that the process itself sees.
std::int32_t own_id(std::string_view status, std::string_view label) {
  const auto ids = words_of(value_after(status, label));
  return ids.empty() ? 0 : static_cast<std::int32_t>(leading_number(ids.back()));
}

// `own_pids` has its parent, unless it has just got another.
std::optional<TreeNode> read_node(int pid, const std::map<int, std::int32_t>& own_pids) {
  const std::string status = read_proc(pid, "status").value_or("");
  const auto parent = own_pids.find(static_cast<int>(leading_number(value_after(status, "PPid"))));
  if (parent == own_pids.end()) return std::nullopt;
  TreeNode node{.pid = own_id(status, "NSpid"),
                .parent = parent->second,
                .group = own_id(status, "NSpgid"),
                .session = own_id(status, "NSsid"),
                .name = std::string(value_after(status, "Name"))};
  if (!value_after(status, "State").starts_with('Z') || value_after(status, "Threads") != "1")
    return node;
  const auto fields = read_stat(pid);
  if (!fields || node.parent == TreeNode::keeper) return std::nullopt;  // which is about to reap it
  node.wait_status = static_cast<std::int32_t>(fields->at(exit_status_field));
  return node;
}

const TreeNode* find_node(const TreeMembers& members, std::int32_t pid) {
  const auto found = std::ranges::find(members, pid, [](auto& each) { return each.node.pid; });
  return found == members.end() ? nullptr : &found->node;
}

void mark_main(TreeMembers& members, std::int32_t main_pid) {
  const TreeNode* node = find_node(members, main_pid);
  if (node == nullptr || node->wait_status)
    node = &members.at(members.front().node.is_reaped() ? 1 : 0).node;
  std::int32_t ancestor = node->parent;
  for (TreeMember& member : std::views::reverse(members)) {
    member.is_main = &member.node == node;
    member.is_wrapper = member.node.pid == ancestor;
    if (member.is_wrapper) ancestor = member.node.parent;
  }
}

// A session is inherited or founded, and a group is founded by the process that it is named after.
Result<> check_relations(const TreeNode& node, const TreeMembers& members) {
  const TreeNode* parent = find_node(members, node.parent);
  if (node.session != node.pid && node.session != (parent != nullptr ? parent->session : 0))
    return fail("it is in a session that neither it nor its parent leads or is in, as a daemon is");
  const TreeNode* leader = find_node(members, node.group);
  if (leader == nullptr || leader->group != leader->pid)
    return fail("the leader of its process group has left or ended");
  if (node.wait_status && WCOREDUMP(*node.wait_status))
    return fail("it has dumped core, and its parent has not yet waited for it");
  return {};
}

std::size_t pid_namespace_depth(int pid) {
  return words_of(value_after(read_proc(pid, "status").value_or(""), "NSpid")).size();
}

Result<> check_birth(const TreeMember& member, std::size_t depth) {
  if (FERRY_TRY(read_stat(member.host_pid)).at(exit_signal_field) != SIGCHLD)
    return fail("it was cloned so that its end does not raise SIGCHLD");
  if (pid_namespace_depth(member.host_pid) != depth)
    return fail("it has a pid namespace of its own");
  // The kernel shows an exit status of 0 to one who may not read this link.
  if (member.node.wait_status && !read_link(proc_path(member.host_pid, "ns/pid")))
    return fail("it has ended, and only its parent may know how");
  return {};
}

bool share(int pid, int other, int kind) {
  return syscall(SYS_kcmp, pid, other, kind, 0, 0) == 0;
}

// Changes when the process executes a program. Zero while it does so, and when it ends.
Address program_stamp(int pid) {
  const auto fields = read_stat(pid);
  if (!fields || share(pid, static_cast<int>(fields->at(parent_field)), KCMP_VM)) return 0;
  return fields->at(stack_start_field);
}

}  // namespace

Error TreeMember::explain(Error error) const {
  if (is_main) return error;
  error.message =
      fmt::format("its {} ({}, pid {}) cannot move: {}", is_wrapper ? "wrapper" : "child process",
                  node.name, host_pid, error.message);
  if (is_wrapper) return error;
  error.error_number = 0;
  error.transient = true;
  error.kind = ErrorKind::child_process;
  return error;
}

Result<TreeMembers> list_tree(int keeper_pid, std::int32_t first_pid, std::int32_t main_pid,
                              std::optional<std::int32_t> first_exit) {
  TreeMembers members;
  std::map<int, std::int32_t> own_pids{{keeper_pid, TreeNode::keeper}};
  for (const int pid : with_descendants(keeper_pid)) {
    std::optional<TreeNode> node = pid == keeper_pid ? std::nullopt : read_node(pid, own_pids);
    if (!node) continue;
    own_pids[pid] = node->pid;
    members.insert(node->pid == first_pid ? members.begin() : members.end(), {pid, *node});
  }
  if (first_exit && !members.empty())
    members.insert(members.begin(),
                   {.node = {.pid = first_pid, .group = first_pid, .wait_status = first_exit}});
  if (members.empty() || members.front().node.pid != first_pid)
    return fail("the process has ended");
  mark_main(members, main_pid);
  return members;
}

Result<bool> is_complete(int keeper_pid, const TreeMembers& members) {
  const std::vector<int> pids = FERRY_TRY(list_proc(keeper_pid, "root/proc"));
  return std::ranges::all_of(pids, [&](int pid) {
    return pid <= TreeNode::keeper || pid == keeper::broker_pid ||
           find_node(members, pid) != nullptr;
  });
}

TreeMembers live_members(const TreeMembers& members) {
  TreeMembers live;
  for (const TreeMember& member : members) {
    if (!member.node.wait_status) live.insert(member.is_main ? live.begin() : live.end(), member);
  }
  return live;
}

Result<> check_shape(const TreeMembers& members) {
  if (members.size() > tree_processes_max)
    return fail_transient("it has {} processes, and may have {}", members.size(),
                          tree_processes_max);
  for (const TreeMember& member : members)
    FERRY_TRY(member.explain(check_relations(member.node, members)));
  return {};
}

Result<> check_separate(const TreeMembers& members) {
  const std::size_t depth = pid_namespace_depth(live_members(members).front().host_pid);
  for (const TreeMember& member : members) {
    if (member.node.is_reaped()) continue;
    FERRY_TRY(member.explain(check_birth(member, depth)));
    for (const TreeMember& other : std::span(members.data(), &member)) {
      if (member.node.wait_status || other.node.wait_status) continue;
      const auto is_shared = [&](int kind) { return share(member.host_pid, other.host_pid, kind); };
      if (std::ranges::none_of(std::array{KCMP_VM, KCMP_FILES, KCMP_FS}, is_shared)) continue;
      return member.explain<void>(
          fail("it was cloned to share its memory, descriptors or directory with process {}",
               other.host_pid));
    }
  }
  return {};
}

Result<TreeNodes> read_mmap_bases(const TreeMembers& members) {
  TreeNodes nodes;
  for (const TreeMember& member : members) {
    TreeNode& node = nodes.emplace_back(member.node);
    if (node.wait_status) continue;
    node.mmap_base = FERRY_TRY(read_mmap_base(member.host_pid));
    node.program = read_link(proc_path(member.host_pid, "exe")).value_or("");
  }
  return nodes;
}

std::int32_t other_thread_with_child(int parent, int child) {
  for (const int thread : list_threads(parent).value_or(std::vector<int>())) {
    const std::string children =
        read_proc(parent, fmt::format("task/{}/children", thread)).value_or("");
    if (thread != parent && std::ranges::count(words_of(children), std::to_string(child)) > 0)
      return own_thread_id(thread).value_or(0);
  }
  return 0;
}

bool has_own_program(int pid) {
  return program_stamp(pid) != 0;
}

Result<bool> look_at_running(const TreeMember& member, const std::function<Result<>()>& look) {
  const bool may_pass = !member.is_main && !member.is_wrapper;
  const Address stamp = may_pass ? program_stamp(member.host_pid) : 0;
  if (may_pass && stamp == 0) return false;
  const Result<> outcome = look();
  if (!outcome && may_pass && program_stamp(member.host_pid) != stamp) return false;
  FERRY_TRY(member.explain(outcome));
  return true;
}

}  // namespace ferry::image
