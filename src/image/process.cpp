#include "image/process.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/kernel_time.h"
#include "base/refusal.h"
#include "image/borrow.h"
#include "image/copy_marks.h"
#include "image/files/nfs_writers.h"
#include "image/files/notes.h"
#include "image/files/sharers.h"
#include "image/proc.h"
#include "image/process_state.h"
#include "image/read_only_input.h"
#include "image/threads/clocks.h"
#include "image/threads/signals.h"

namespace ferry::image {
namespace {

// For a host with few pids. Consecutive within a job, because programs name files after their pid;
// spread between jobs; and under the smallest usual pid_max, 32,768, for up to 16,384 processes.
keeper::JobPids pids_of_job(const Launch& launch) {
  return {static_cast<std::int32_t>(1000 + launch.job % 15000), launch.count};
}

keeper::Identity first_identity(const Launch& launch) {
  utsname names{};
  uname(&names);
  return {.pid = pids_of_job(launch).first + static_cast<std::int32_t>(launch.index),
          .host_name = names.nodename,
          .scratch_path = fmt::format("{}/{}", scratch_mount, launch.index),
          .clocks = host_clock_offsets(),
          .started = read_clock(CLOCK_REALTIME_COARSE),
          .job = launch.job,
          .job_pids = pids_of_job(launch),
          .seat = launch.seat.value_or(keeper::Seat{launch.index})};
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

std::vector<int> descendants_of(int pid) {
  std::vector<int> pids = with_descendants(pid);
  pids.erase(pids.begin());
  return pids;
}

// `own_pid` is the id that the process itself sees. Zero if there is none.
int find_host_pid(int keeper_pid, int own_pid) {
  for (const int pid : descendants_of(keeper_pid)) {
    const std::string status = read_proc(pid, "status").value_or("");
    const auto ids = words_of(value_after(status, "NSpid"));
    if (!ids.empty() && std::cmp_equal(leading_number(ids.back()), own_pid)) return pid;
  }
  return 0;
}

}  // namespace

Result<keeper::ReadOnlyMounts> Process::State::plan_read_only() {
  if (read_only.same_everywhere.empty()) return keeper::ReadOnlyMounts();
  const Mounts mounts = FERRY_TRY(local::describe_disks()).mounts;
  keeper::ReadOnlyMounts planned = image::plan_read_only(read_only, mounts);
  std::ranges::move(mounts_of(planned, mounts), std::back_inserter(first_mounts));
  return planned;
}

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
                        .falls_back_to_tmp = launch.falls_back_to_tmp,
                        .descriptor_limit = first_descriptor_limit(),
                        .umask = launch.umask,
                        .limits = launch.limits};
  if (launch.movable) {
    orders.identity = first_identity(launch);
    state->identity = *orders.identity;
    add_local_input(state->read_only, launch.read_only, state->first_mounts);
    orders.read_only = FERRY_TRY(state->plan_read_only());
  } else {
    state->identity = fail("it was not started as movable");
  }
  auto kept = Kept::start(orders, host_resources);
  if (failed_as(kept, ErrorKind::no_namespaces)) {
    state->identity = fail("it runs without namespaces: {}", kept.error().message);
    orders.identity.reset();
    kept = Kept::start(orders, host_resources);
  }
  state->kept = FERRY_TRY(std::move(kept));
  if (state->identity) {
    state->identity->pid = state->kept->started().pid;
    state->identity->range_choice = state->kept->started().range_choice;
    mark_released(state->kept->keeper_pid());
  }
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
  // One that ends during the listing hides its children, which are listed the second time.
  const auto all_are_ending = [this] {
    return std::ranges::all_of(descendants_of(keeper_pid()), [](int pid) {
      return std::ranges::all_of(list_threads(pid).value_or(std::vector{pid}), is_thread_ending);
    });
  };
  if (!all_are_ending()) return false;
  return all_are_ending();
}

const std::string& Process::scratch_path() const {
  return state_->kept->scratch_path();
}

bool Process::has_processes() const {
  return !children_of(keeper_pid()).empty();
}

std::vector<std::string> Process::process_names() const {
  std::vector<std::string> names;
  for (const int pid : descendants_of(keeper_pid())) {
    if (const auto name = read_proc(pid, "comm"))
      names.push_back(name->substr(0, name->find('\n')));
  }
  return names;
}

void Process::send_signal(int number) {
  state_->kept->ask(keeper::Signal{number});
}

void Process::let_run_on() {
  state_->kept->ask(keeper::Outlast{});
}

Result<> Process::block_lock_calls(const std::set<std::uint64_t>& inodes) {
  FERRY_TRY(state_->identity);  // without namespaces it does not find the gate
  return state_->lock_gate.block(keeper_pid(), inodes);
}

void Process::note_lock_waiter() {
  state_->has_lock_waiter = true;
}

std::function<std::set<std::string>()> Process::finder_of_written_paths() const {
  return [pid = state_->kept->pid(), keeper = keeper_pid()] {
    std::set<std::string> paths = noted_network_paths(pid);
    for (const int each : with_descendants(keeper)) {
      for (const auto& [path, link] : open_for_writing(each)) paths.insert(path);
    }
    return paths;
  };
}

std::shared_ptr<LocalCopy> Process::take_parted_copy() {
  return std::move(state_->parted_copy);
}

const std::optional<local::LeftHost>& Process::left_host() const {
  return state_->left_host;
}

std::shared_ptr<local::Store> Process::store() const {
  return state_->store;
}

void Process::set_main_pid(int own_pid) {
  state_->main_pid = own_pid;
  state_->main_host_pid = find_host_pid(keeper_pid(), own_pid);
}

std::shared_ptr<GroupMemoryHoldings> Process::group_memory() const {
  return state_->group_memory;
}

void Process::forget_main_pid() {
  state_->group_memory->release_all();
  state_->main_pid = state_->main_host_pid = 0;
}

Result<Fd> Process::main_exit_notice() const {
  const int pid = state_->main_host_pid;
  Result<Fd> pidfd = pid != 0 ? open_pidfd(pid) : Fd();
  return pidfd || pidfd.error().error_number != ESRCH ? std::move(pidfd) : Fd();
}

Result<> Process::check_start() const {
  FERRY_TRY(state_->identity);
  return {};
}

// A process that has ended since it arrived needs no signal. After an error none has been sent.
Result<> Process::deliver(ByteView late_signals) {
  const auto all = FERRY_TRY(decode<std::vector<LateSignals>>(late_signals));
  const PendingSignals since_arrival = as_signals_from_outside(
      pending_signal_set(state_->kept->keeper_pid()) & ~state_->keepers_signals_at_arrival);
  std::vector<std::pair<Fd, PendingSignals>> due;
  for (const TreeMember& member : FERRY_TRY(state_->list_tree())) {
    const auto late = std::ranges::find(all, member.node.pid, &LateSignals::pid);
    if (late == all.end()) continue;
    Result<Fd> pidfd = open_pidfd(member.host_pid);
    if (!pidfd && pidfd.error().error_number == ESRCH) continue;
    const PendingSignals left =
        without_repeats(late->signals, state_->signals_before_arrival[late->pid]);
    due.emplace_back(FERRY_TRY(std::move(pidfd)), without_repeats(left, since_arrival));
  }
  for (const auto& [pidfd, signals] : due) std::ignore = send_signals(pidfd.get(), signals);
  return {};
}

Result<> Process::deliver_to_all(int number) {
  const PendingSignals signal = as_signals_from_outside(std::uint64_t{1} << (number - 1));
  std::vector<LateSignals> all;
  for (const TreeMember& member : FERRY_TRY(state_->list_tree()))
    all.push_back({member.node.pid, signal});
  return deliver(encode(all));
}

}  // namespace ferry::image
