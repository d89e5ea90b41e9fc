#include "image/destination/target_tree.h"

#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "image/chosen_pid.h"
#include "image/copy_marks.h"
#include "image/files/file_id.h"

namespace ferry::image {
namespace {

const TreeNode* find_node(const TreeNodes& nodes, std::int32_t pid) {
  const auto found = std::ranges::find(nodes, pid, &TreeNode::pid);
  return found == nodes.end() ? nullptr : &*found;
}

// An ordinary user's process would lose the capability with which it chooses its threads' ids.
// Under ferry-privileged-keeper it has none.
void keep_capability_over_exec(Calls& calls) {
  if (geteuid() == 0) return;
  const __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  constexpr std::uint32_t mask = CAP_TO_MASK(CAP_SYS_ADMIN);
  const std::array<__user_cap_data_struct, 2> sets{{{mask, mask, mask}}};
  calls.attempt(SYS_capset, calls.place(header), calls.place(sets));
  calls.attempt(SYS_prctl, PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_SYS_ADMIN);
}

// Only exec sets the base. The program never gets to run, and is the keeper unless one is named.
Result<> change_mmap_base(Tracee& restore_target, const MmapBase& base,
                          const std::string& program = "/proc/self/exe") {
  const keeper::ExecSettings settings = exec_settings_for(base, hard_stack_limit());
  const Limit stack{settings.stack_limit,
                    FERRY_TRY(read_limits(restore_target.pid()))[RLIMIT_STACK].hard};
  Calls calls(restore_target);
  calls.add("set the stack limit", SYS_prlimit64, 0, RLIMIT_STACK, calls.place(stack), 0);
  calls.attempt(SYS_personality, settings.personality);
  keep_capability_over_exec(calls);
  const Address path = calls.place_text(program);
  const Address words = calls.place(std::array<Address, 2>{path, 0});
  FERRY_TRY(calls.run());
  return restore_target.execute(path, words);
}

template <class... Arguments>
Result<> call(Tracee& restore_target, const char* purpose, long number, Arguments... arguments) {
  Calls calls(restore_target);
  calls.add(purpose, number, arguments...);
  FERRY_TRY(calls.run());
  return {};
}

// A limit of 1 also keeps a core from the program that core_pattern may name.
Result<> end_as_zombie(Tracee& restore_target, const TreeNode& node) {
  const int status = *node.wait_status;
  Calls calls(restore_target);
  calls.add("name a process", SYS_prctl, PR_SET_NAME, calls.place_text(node.name));
  calls.attempt(SYS_prlimit64, 0, RLIMIT_CORE, calls.place(Limit{1, 1}), 0);
  if (WIFSIGNALED(status) && WTERMSIG(status) != SIGKILL)
    set_signal_action(calls, WTERMSIG(status), SIG_DFL);
  FERRY_TRY(calls.run());
  return restore_target.end_with(status);
}

// The thread that has started the process early must not have ended at the source.
bool has_parent_thread_of(const TreeNode& early, const TreeNode& node, const TreeImage& image) {
  if (node.parent_thread != 0 || early.parent_thread == 0)
    return node.parent_thread == early.parent_thread;
  const auto parent = std::ranges::find(image.processes, early.parent, &Image::pid);
  return parent != image.processes.end() &&
         std::ranges::count(parent->threads, early.parent_thread, &Thread::id) > 0;
}

auto malformed() {
  return fail("the image's tree of processes is malformed");
}

}  // namespace

Result<> TargetTree::start(const TreeNodes& lineage, Fd lending_socket) {
  lineage_ = lineage;
  const int pid = rank_.kept->pid();
  RestoreTarget first(rank_, Tracee(pid, FERRY_TRY(RemoteMemory::open(pid))),
                      std::move(lending_socket));
  FERRY_TRY(first.empty(lineage.front().mmap_base));
  processes_.emplace(lineage.front().pid, std::move(first));
  for (const TreeNode& node : std::span(lineage).subspan(1)) FERRY_TRY(add(node, lineage));
  rank_.main_pid = lineage.back().pid;
  rank_.main_host_pid = main().tracee().pid();
  return {};
}

// An orphan is started by the first process, as its sibling.
Result<> TargetTree::add(const TreeNode& node, const TreeNodes& all) {
  const TreeNode* creator =
      node.parent == TreeNode::keeper ? &lineage_.front() : find_node(all, node.parent);
  if (creator == nullptr || !processes_.contains(creator->pid)) return malformed();
  RestoreTarget restore_target = FERRY_TRY(processes_.at(creator->pid).fork(node));
  if (node.session == node.pid)
    FERRY_TRY(call(restore_target.tracee(), "start a session", SYS_setsid));
  if (!node.wait_status) {
    if (node.mmap_base != creator->mmap_base)
      FERRY_TRY(change_mmap_base(restore_target.tracee(), node.mmap_base));
    FERRY_TRY(restore_target.empty(node.mmap_base));
  }
  processes_.emplace(node.pid, std::move(restore_target));
  return {};
}

Result<> TargetTree::check_outline(const TreeImage& image) const {
  const auto is_alive = [&](const Image& process) {
    const TreeNode* node = find_node(image.nodes, process.pid);
    return node != nullptr && !node->wait_status;
  };
  if (image.processes.empty() || !std::ranges::all_of(image.processes, is_alive))
    return malformed();
  const auto is_unchanged = [&](const TreeNode& early) {
    const TreeNode* node = find_node(image.nodes, early.pid);
    return node != nullptr && node->parent == early.parent && node->session == early.session &&
           node->wait_status == early.wait_status && has_parent_thread_of(early, *node, image) &&
           (node->wait_status || node->mmap_base == early.mmap_base);
  };
  if (image.processes.front().pid == lineage_.back().pid &&
      std::ranges::all_of(lineage_, is_unchanged))
    return {};
  return fail_transient("it or a wrapper has ended or executed a program during the move");
}

Result<> TargetTree::complete(const TreeImage& image) {
  FERRY_TRY(check_outline(image));
  for (const TreeNode& node : image.nodes) {
    if (!processes_.contains(node.pid)) FERRY_TRY(add(node, image.nodes));
  }
  FERRY_TRY(form_groups(image.nodes));
  FERRY_TRY(stop_and_continue(image.nodes));
  FERRY_TRY(make_sockets(image));
  FERRY_TRY(make_zombies(image.nodes));
  for (const Image& each : image.processes)
    descriptors_.open_files.add(each.pid, each.resources.descriptors);
  return {};
}

bool TargetTree::must_execute_programs() const {
  return broker_of(rank_.kept->keeper_pid()).has_value();
}

// The freeze finds out whether that was the right file.
Result<> TargetTree::execute_main_program() {
  const TreeNode& node = lineage_.back();
  const auto program = open_file(seen_by(main().tracee().pid(), node.program), O_PATH);
  return program && main().is_empty() ? execute_program(node, *program) : Result<>();
}

Result<> TargetTree::execute_program(const TreeNode& node, const Fd& program) {
  RestoreTarget& target = processes_.at(node.pid);
  struct stat wanted{};
  struct stat found{};
  if (fstat(program.get(), &wanted) == 0 &&
      stat(proc_path(target.tracee().pid(), "exe").c_str(), &found) == 0 &&
      id_of(wanted) == id_of(found))
    return {};
  if (!target.is_empty()) {
    return fail(
        "under ferry-privileged-keeper, the destination has found its program {} too late; try "
        "--method stop-and-copy",
        node.program);
  }
  FdPasser& passer = target.as_socket_owner().fd_passer;
  Calls calls(target.tracee());
  const int number = FERRY_TRY(passer.pass(calls, program.get()));
  calls.add("keep a descriptor", SYS_fcntl, number, F_SETFD, 0);
  FERRY_TRY(calls.run());
  FERRY_TRY(change_mmap_base(target.tracee(), node.mmap_base, path_to(number)));
  FERRY_TRY(target.empty(node.mmap_base));
  passer.close(calls, number);
  FERRY_TRY(calls.run());
  return {};
}

// A group must have been founded before others join it. Each process begins in the group of the
// first process, or of its session's leader.
Result<> TargetTree::form_groups(const TreeNodes& nodes) {
  for (const bool leaders : {true, false}) {
    for (const TreeNode& node : nodes) {
      const std::int32_t first_group = node.session != 0 ? node.session : nodes.front().pid;
      if (node.group == first_group || (node.group == node.pid) != leaders) continue;
      FERRY_TRY(call(processes_.at(node.pid).tracee(), "join a process group", SYS_setpgid, 0,
                     node.group));
    }
  }
  return {};
}

// For one that is ignored by default.
Result<> TargetTree::discard_signal(std::int32_t pid, int signal) {
  if (!processes_.contains(pid)) return malformed();
  Calls calls(processes_.at(pid).tracee());
  set_signal_action(calls, signal, SIG_DFL);
  FERRY_TRY(calls.run());
  return {};
}

// The tracer has a process go on with its calls after SIGSTOP.
Result<> TargetTree::stop_and_continue(const TreeNodes& nodes) {
  for (const TreeNode& node : nodes) {
    if (!node.has_continued) continue;
    for (const int signal : {SIGSTOP, SIGCONT})
      FERRY_TRY(call(processes_.at(node.pid).tracee(), "stop and continue a process", SYS_kill,
                     node.pid, signal));
    FERRY_TRY(discard_signal(node.pid, SIGCONT));
    FERRY_TRY(discard_signal(node.parent, SIGCHLD));
  }
  return {};
}

// The image has the SIGCHLD of each, if that is still pending.
Result<> TargetTree::make_zombies(const TreeNodes& nodes) {
  for (const TreeNode& node : nodes) {
    if (!node.wait_status) continue;
    FERRY_TRY(end_as_zombie(processes_.at(node.pid).tracee(), node));
    processes_.erase(node.pid);
    if (node.is_reaped()) {
      FERRY_TRY(rank_.kept->await_end());
      continue;
    }
    FERRY_TRY(discard_signal(node.parent, SIGCHLD));
  }
  return {};
}

Result<> TargetTree::compare(const TreeNodes& nodes) const {
  const TreeMembers members = FERRY_TRY(rank_.list_tree());
  const auto relations = [](const TreeNode& node) {
    return std::tie(node.parent, node.group, node.session, node.wait_status);
  };
  for (const TreeMember& member : members) {
    const TreeNode* frozen = find_node(nodes, member.node.pid);
    if (frozen == nullptr || relations(*frozen) != relations(member.node)) {
      return fail(
          "its process {} would have another parent, group, session or exit status at the "
          "destination",
          member.node.pid);
    }
  }
  if (members.size() == nodes.size()) return {};
  return fail("it has {} processes, and would have {} at the destination", nodes.size(),
              members.size());
}

std::vector<int> TargetTree::host_pids() {
  std::vector<int> pids;
  pids.reserve(processes_.size());
  for (auto& [pid, restore_target] : processes_) pids.push_back(restore_target.tracee().pid());
  return pids;
}

Result<> TargetTree::for_each(const TreeImage& image,
                              const std::function<Result<>(RestoreTarget&, const Image&)>& step) {
  for (const Image& each : image.processes) {
    Result<> outcome = step(process(each), each);
    if (outcome) continue;
    std::string& message = outcome.error().message;
    if (&each != image.processes.data())
      message = fmt::format("its process {} cannot move: {}",
                            find_node(image.nodes, each.pid)->name, message);
    return outcome;
  }
  return {};
}

// A process that has ended is started again for a moment, as a child of the first.
Result<SocketOwner> TargetTree::socket_owner(std::int32_t pid) {
  const std::int32_t first = lineage_.front().pid;
  if (pid == 0) pid = first;
  if (!processes_.contains(pid))
    processes_.emplace(pid, FERRY_TRY(processes_.at(first).fork({.pid = pid, .parent = first})));
  return processes_.at(pid).as_socket_owner();
}

// While SIGCHLD is ignored, the kernel reaps a child and adds nothing to its parent's usage.
Result<> TargetTree::end_socket_owner(std::int32_t pid) {
  Calls calls(processes_.at(lineage_.front().pid).tracee());
  set_signal_action(calls, SIGCHLD, SIG_IGN);
  FERRY_TRY(calls.run());
  FERRY_TRY(processes_.at(pid).tracee().end_with(0));
  processes_.erase(pid);
  set_signal_action(calls, SIGCHLD, SIG_DFL);
  FERRY_TRY(calls.run());
  return {};
}

Result<> TargetTree::make_sockets(const TreeImage& image) {
  std::ranges::copy(all_descriptors(image), std::back_inserter(descriptors_.all));
  std::set<std::int32_t> ended;
  const auto owner = [&](std::int32_t pid) {
    if (pid != 0 && find_node(image.nodes, pid) == nullptr) ended.insert(pid);
    return socket_owner(pid);
  };
  for (const Descriptor& descriptor : descriptors_.all) {
    if (const auto* listener = std::get_if<ListeningSocket>(&descriptor.target))
      FERRY_TRY(descriptors_.sockets.listen(*listener, owner, socket_names_));
    if (const auto* end = std::get_if<SocketEnd>(&descriptor.target))
      FERRY_TRY(descriptors_.sockets.connect(*end, descriptors_.all, owner));
    for (const std::int32_t pid : std::exchange(ended, {})) FERRY_TRY(end_socket_owner(pid));
  }
  return {};
}

// The first to run may end any other, which is its right.
Result<> TargetTree::let_go() {
  std::vector<const RemoteMemory*> memories;
  memories.reserve(processes_.size());
  for (auto& [pid, restore_target] : processes_) memories.push_back(&restore_target.memory());
  note_arrival(rank_, memories);
  rank_.keepers_signals_at_arrival = pending_signal_set(rank_.kept->keeper_pid());
  for (const auto& [pid, restore_target] : processes_)
    rank_.signals_before_arrival[pid] = restore_target.signals_from_outside();
  for (auto& [pid, restore_target] : processes_)
    FERRY_TRY(restore_target.tracee().restore_contexts());
  mark_released(rank_.kept->keeper_pid());
  for (auto& [pid, restore_target] : processes_) FERRY_TRY(restore_target.tracee().let_go());
  return {};
}

}  // namespace ferry::image
