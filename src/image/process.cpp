#include "image/process.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>

#include "base/codec.h"
#include "base/kernel_time.h"
#include "image/borrow.h"
#include "image/files/nfs_writers.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/proc.h"
#include "image/process_state.h"
#include "image/threads/clocks.h"
#include "image/threads/signals.h"

namespace ferry::image {
namespace {

// Consecutive within a job, because programs name files after their pid; spread between jobs; and
// under the smallest usual pid_max, 32,768, for up to 16,384 processes.
keeper::JobPids pids_of_job(const Launch& launch) {
  return {static_cast<std::int32_t>(1000 + launch.job % 15000), launch.count};
}

keeper::Identity first_identity(const Launch& launch) {
  utsname names{};
  uname(&names);
  return {.pid = pids_of_job(launch).first + static_cast<std::int32_t>(launch.index),
          .host_name = names.nodename,
          .scratch_path = fmt::format("{}/{}", scratch_mount, launch.index),
          .scratch_is_tmpdir = !has_own_tmpdir(launch.environment),
          .clocks = host_clock_offsets(),
          .started = read_clock(CLOCK_REALTIME_COARSE)};
}

bool is_thread_ending(int thread) {
  constexpr std::size_t flags_field = 9;
  constexpr std::size_t pending_signals_field = 31;
  constexpr std::uint64_t exiting_or_signaled = 0x4 | 0x400;  // PF_EXITING, PF_SIGNALED
  const auto fields = read_stat(thread);
  if (!fields) return kill(thread, 0) != 0 && errno == ESRCH;
  return (fields->at(flags_field) & exiting_or_signaled) != 0 ||
         (fields->at(pending_signals_field) & 1U << (SIGKILL - 1)) != 0;
}

}  // namespace

Result<std::unique_ptr<Process>> Process::start(const Launch& launch,
                                                HostResources host_resources) {
  if (launch.arguments.empty()) return fail("there is no program to run");
  auto state = std::make_unique<State>();
  state->external_fds = FERRY_TRY(marks_of(host_resources.external_fds));
  state->cpus = host_resources.cpus;
  state->first_mounts = read_mounts(getpid()).value_or(Mounts());
  state->cpu = first_cpu_needs(launch.environment);
  keeper::Orders orders{.arguments = launch.arguments,
                        .environment = launch.environment,
                        .working_directory = launch.working_directory,
                        .descriptor_limit = first_descriptor_limit()};
  if (launch.movable) {
    orders.identity = first_identity(launch);
    orders.job_pids = pids_of_job(launch);
    state->identity = *orders.identity;
  } else {
    state->identity = fail("it was not started as movable");
  }
  auto kept = Kept::start(orders, host_resources);
  if (!kept && kept.error().error_number == no_namespaces_error) {
    state->identity = fail("it runs without namespaces: {}", kept.error().message);
    orders.identity.reset();
    kept = Kept::start(orders, host_resources);
  }
  state->kept = FERRY_TRY(std::move(kept));
  return std::make_unique<Process>(std::move(state));
}

Process::Process(std::unique_ptr<State> state) : state_(std::move(state)) {}

Process::~Process() = default;

int Process::pid() const {
  const int pid = state_->main_host_pid;
  return pid != 0 ? pid : state_->kept->pid();
}

int Process::keeper_pid() const {
  return state_->kept->keeper_pid();
}

int Process::exit_notice() const {
  return state_->kept->socket();
}

std::optional<int> Process::wait_status() {
  return state_->kept->wait_status();
}

bool Process::is_ending() const {
  const int first = state_->kept->pid();
  return std::ranges::all_of(list_proc(first, "task").value_or(std::vector{first}),
                             is_thread_ending);
}

void Process::send_signal(int number) {
  state_->kept->ask(keeper::Signal{number});
}

void Process::keep_temporary_files() {
  state_->kept->keep_temporary_files();
}

Result<> Process::block_lock_calls(const std::set<std::uint64_t>& inodes) {
  FERRY_TRY(state_->identity);  // without namespaces it does not find the gate
  return state_->lock_gate.block(keeper_pid(), inodes);
}

void Process::note_lock_waiter() {
  state_->has_lock_waiter = true;
}

std::set<std::string> Process::written_paths() const {
  std::set<std::string> paths = noted_network_paths(state_->kept->pid());
  for (const int each : with_descendants(keeper_pid())) {
    for (const auto& [path, link] : open_for_writing(each)) paths.insert(path);
  }
  return paths;
}

void Process::set_main_pid(int own_pid) {
  if (!state_->identity) return;
  state_->main_pid = own_pid;
  if (own_pid == state_->identity->pid) return;
  if (const auto members = state_->list_tree())
    state_->main_host_pid = live_members(*members).front().host_pid;
}

Result<> Process::check_start() const {
  FERRY_TRY(state_->identity);
  return {};
}

// A process that has ended since it arrived needs no signal.
Result<> Process::deliver(ByteView late_signals) {
  const auto all = FERRY_TRY(decode<std::vector<LateSignals>>(late_signals));
  for (const TreeMember& member : FERRY_TRY(state_->list_tree())) {
    const auto late = std::ranges::find(all, member.node.pid, &LateSignals::pid);
    if (late == all.end()) continue;
    const Fd pidfd = FERRY_TRY(open_pidfd(member.host_pid));
    FERRY_TRY(send_signals(pidfd.get(), late->signals));
  }
  return {};
}

}  // namespace ferry::image
