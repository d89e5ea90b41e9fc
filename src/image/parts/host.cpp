// What a rank gets from its host: a keeper with its namespaces, credentials, mounts and limits. The
// processes that will become the main one and its wrappers start with the keeper, for the pre-copy.
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/refusal.h"
#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"
#include "image/proc.h"
#include "image/properties/compare.h"
#include "image/read_only_input.h"

namespace ferry::image {
namespace {

Result<TreeNodes> lineage_of(const Inspection& found, const Process::State& rank) {
  const std::int32_t first_pid = rank.identity->pid;
  TreeMembers lineage;
  for (const auto& [member, resources] : found.processes) {
    if (!member.is_main && (member.is_wrapper || member.node.pid == first_pid))
      lineage.push_back(member);
  }
  lineage.push_back(found.processes.front().member);
  TreeNodes nodes = FERRY_TRY(read_mmap_bases(lineage));
  for (std::size_t i = 1; i < nodes.size(); ++i) {
    if (nodes[i].parent == nodes[i - 1].pid)
      nodes[i].parent_thread =
          other_thread_with_child(lineage[i - 1].host_pid, lineage[i].host_pid);
  }
  if (nodes.front().pid != first_pid) {
    nodes.insert(nodes.begin(), {.pid = first_pid,
                                 .wait_status = rank.kept->status_of_exit().value_or(0),
                                 .mmap_base = nodes.front().mmap_base});
  }
  return nodes;
}

Result<> add_limits(int pid, Limits& highest) {
  const Limits limits = FERRY_TRY(read_limits(pid));
  for (std::size_t i = 0; i < limits.size(); ++i)
    highest[i].hard = std::max(highest[i].hard, limits[i].hard);
  return {};
}

// If memory runs out, the kernel kills a process. That must be the restore target, whose rank can
// continue at its source, and not a rank that has no other copy.
constexpr std::string_view first_to_be_killed = "1000";

void adjust_kill_order(int pid, std::string_view adjustment) {
  if (const auto file = open_file(proc_path(pid, "oom_score_adj"), O_WRONLY))
    std::ignore = write_all(file->get(), as_bytes(adjustment));
}

Result<> check_host(const HostNeeds& needs, const Process::State& restore_target) {
  const Properties inherited =
      FERRY_TRY(read_inherited_properties(restore_target.kept->keeper_pid()));
  FERRY_TRY(check_credentials(needs.inherited, inherited, restore_target.accepted));
  FERRY_TRY(
      check_mounted(needs.network_mounts, restore_target.first_mounts, restore_target.accepted));
  FERRY_TRY(check_ipc_reachable(needs.ipc, restore_target.accepted));
  return raise_limits(restore_target.kept->pid(), needs.limits, restore_target.accepted);
}

class HostSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Needs> needs(const Inspection& found) override {
    const int keeper_pid = rank().process.kept->keeper_pid();
    HostNeeds host{.ipc = find_usable_ipc()};
    host.inherited = FERRY_TRY(read_inherited_properties(keeper_pid));
    host.network_mounts = network_mounts(FERRY_TRY(read_mounts(keeper_pid)));
    host.read_only = rank().process.read_only;
    if (rank().local_files && !found.accepted.has(Loss::local_files))
      add_local_input(host.named, rank().local_files->declared(), FERRY_TRY(read_mounts(getpid())));
    host.lineage = FERRY_TRY(lineage_of(found, rank().process));
    for (const InspectedProcess& each : found.processes)
      FERRY_TRY(look_at_running(each.member,
                                [&] { return add_limits(each.member.host_pid, host.limits); }));
    return Needs{encode(host)};
  }
};

class HostDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView section) override {
    const auto needs = FERRY_TRY(decode<HostNeeds>(section));
    Process::State& process = *rank().process;
    if (!rank().host.cpu_warning.empty()) process.warnings.insert(rank().host.cpu_warning);
    process.cpus = rank().host.cpus;
    process.first_mounts = FERRY_TRY(read_mounts(getpid()));
    process.read_only = needs.read_only;
    add_local_input(process.read_only, needs.named, process.first_mounts);
    FERRY_TRY(with_context("at the destination", start_keeper(needs.lineage)));
    return check_host(needs, process);
  }

  // The properties part compares what each thread has inherited. The processes have all their
  // memory now, and after the vote the death of one would stop the job.
  Result<> verify() override {
    FERRY_TRY(check_ipc_reachable(rank().image.ipc, rank().process->accepted));
    const std::string usual = read_proc(getpid(), "oom_score_adj").value_or("0");
    for (const int pid : rank().tree.host_pids()) adjust_kill_order(pid, usual);
    return {};
  }

 private:
  Result<> start_keeper(const TreeNodes& lineage) {
    if (lineage.empty()) return fail("the manifest has no process");
    Process::State& process = *rank().process;
    auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
    HostResources bare{.cpus = rank().host.cpus,
                       .system_changes = rank().host.system_changes,
                       .watches_fuse = rank().host.watches_fuse};
    bare.external_fds.push_back({0, std::move(theirs)});
    keeper::Orders orders{.identity = *process.identity};
    orders.read_only = FERRY_TRY(process.plan_read_only());
    process.kept = FERRY_TRY(Kept::start(
        std::move(orders), bare, exec_settings_for(lineage.front().mmap_base, hard_stack_limit())));
    adjust_kill_order(process.kept->pid(), first_to_be_killed);
    return rank().tracer.run(
        [&, &socket = ours] { return rank().tree.start(lineage, std::move(socket)); });
  }
};

}  // namespace

StatePart host_part() {
  return make_part<HostSource, HostDestination>("host");
}

}  // namespace ferry::image
