#include "image/threads/thread.h"

#include <linux/capability.h>
#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>

#include "image/chosen_pid.h"
#include "image/numa/binding.h"
#include "image/proc.h"
#include "image/threads/clocks.h"

namespace ferry::image {
namespace {

constexpr std::uint64_t thread_flags =
    CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM;

// The C library registers one on older kernels too, which do not report it.
Result<RseqArea> rseq_area_of(int thread) {
  constexpr int get_rseq_configuration = 0x420f;
  RseqArea area;
  const Result<> told = trace(get_rseq_configuration, thread, sizeof area, &area);
  if (told) return area;
  if (told.error().error_number != EIO) return tl::unexpected(told.error());
  // A kernel that is built without the call has nothing to report.
  if (syscall(SYS_rseq, nullptr, 0, 0, 0) != 0 && errno == ENOSYS) return area;
  return fail("the kernel does not tell a thread's restartable sequences; moves need Linux 5.13");
}

// What only the thread itself can ask for.
Result<> capture_from_inside(Tracee& tracee, int host_id, Thread& thread) {
  Calls calls(tracee, host_id);
  const Address stack = calls.place(thread.signal_stack);
  const Address id_address = calls.place(thread.id_address);
  const Address list = calls.place(thread.robust_list);
  const Address name = calls.place(std::array<char, 16>{});
  const Address cpu_time = calls.place(timespec{});
  const Address usage = calls.place(rusage{});
  const PolicyQuery policy(calls);
  calls.add("read a signal stack", SYS_sigaltstack, 0, stack);
  calls.add("read a thread's id address", SYS_prctl, PR_GET_TID_ADDRESS, id_address);
  calls.add("read a robust list", SYS_get_robust_list, 0, list, list + offsetof(Range, size));
  calls.add("read a thread's name", SYS_prctl, PR_GET_NAME, name);
  calls.add("read a thread's CPU time", SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, cpu_time);
  calls.add("read a thread's CPU time", SYS_getrusage, RUSAGE_THREAD, usage);
  calls.add("read a thread's timer slack", SYS_prctl, PR_GET_TIMERSLACK);
  thread.timer_slack_nanoseconds = FERRY_TRY(calls.run());
  thread.signal_stack = calls.fetch<decltype(thread.signal_stack)>(stack);
  // The kernel derives this from the stack pointer.
  thread.signal_stack[1] &= ~std::uint64_t{SS_ONSTACK};
  thread.numa_policy = policy.answer(calls);
  thread.id_address = calls.fetch<Address>(id_address);
  thread.robust_list = calls.fetch<Range>(list);
  thread.name = calls.fetch<std::array<char, 16>>(name).data();
  thread.cpu_time = to_duration(calls.fetch<timespec>(cpu_time));
  thread.usage = ResourceUsage::from(calls.fetch<rusage>(usage));
  return {};
}

// A fork of the keeper has every capability in its user namespace. A program that root runs has
// them too, and keeps them.
void drop_capabilities(Calls& calls) {
  if (geteuid() == 0) return;
  const __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  const std::array<__user_cap_data_struct, 2> none{};
  calls.add("drop capabilities", SYS_capset, calls.place(header), calls.place(none));
}

// The kernel makes room for a thread's AMX tiles when the thread first uses one. Until then it
// refuses to set them.
Result<> make_room_for_tiles(Tracee& tracee, int host_id, const VectorRegisters& registers) {
  constexpr std::uint32_t tile_data = 18;
  constexpr std::int64_t end_of_calls = -1;
  for (const auto& [index, bytes] : registers.components) {
    if (index != tile_data) continue;
    FERRY_TRY(tracee.memory().store(stub::call_table, end_of_calls));
    FERRY_TRY(tracee.run_calls(host_id, stub::use_tile));
  }
  return {};
}

}  // namespace

Result<int> own_thread_id(int thread) {
  const std::string status = FERRY_TRY(read_proc(thread, "status"));
  const auto ids = words_of(value_after(status, "NSpid"));
  if (ids.empty()) return fail("the kernel does not tell thread {}'s own id", thread);
  return static_cast<int>(leading_number(ids.back()));
}

Result<int> highest_thread_id(int pid) {
  int highest = 0;
  for (const int thread : FERRY_TRY(list_threads(pid)))
    highest = std::max(highest, own_thread_id(thread).value_or(0));  // it may just have ended
  return highest;
}

Result<> abort_restartable_sequence(const RemoteMemory& memory, int thread, Registers& registers) {
  struct Sequence {
    std::uint64_t version_and_flags;
    Range code;
    Address abort_handler;
  };
  const Address area = FERRY_TRY(rseq_area_of(thread)).address;
  const Address current = area == 0 ? 0 : FERRY_TRY(memory.load<Address>(area + 8));
  if (current == 0) return {};
  const Sequence sequence = FERRY_TRY(memory.load<Sequence>(current));
  if (sequence.code.contains(registers.rip)) registers.rip = sequence.abort_handler;
  return {};
}

Result<Thread> capture_thread(Tracee& tracee, int host_id, const std::vector<int>& cpus) {
  const Context& context = tracee.threads().at(host_id);
  Thread thread{.id = FERRY_TRY(own_thread_id(host_id)),
                .registers = std::bit_cast<decltype(Thread::registers)>(context.registers),
                .vector_registers = FERRY_TRY(capture_vector_registers(host_id)),
                .blocked_signals = context.blocked_signals,
                .rseq = FERRY_TRY(rseq_area_of(host_id)),
                .cpu_places = capture_binding(host_id, cpus),
                .niceness = getpriority(PRIO_PROCESS, host_id),
                .scheduling = FERRY_TRY(capture_scheduling(host_id))};
  FERRY_TRY(capture_from_inside(tracee, host_id, thread));
  return thread;
}

Result<> create_threads(Tracee& restore_target, std::vector<std::int32_t> ids,
                        HostThreadIds& made) {
  std::erase_if(ids, [&](std::int32_t id) { return made.contains(id); });
  Calls calls(restore_target);
  const auto broker = broker_of(restore_target.pid());
  for (const std::int32_t id : ids)
    FERRY_TRY(add_clone(calls, broker, fmt::format("start thread {}", id), {thread_flags}, id));
  FERRY_TRY(calls.run());
  for (auto id = ids.begin(); const int host_id : restore_target.take_new_threads())
    made[*id++] = host_id;
  return {};
}

Result<std::vector<int>> create_unnumbered_threads(Tracee& tracee, std::size_t count) {
  Calls calls(tracee);
  for (std::size_t i = 0; i < count; ++i) calls.attempt(SYS_clone, thread_flags, 0, 0, 0, 0);
  FERRY_TRY(calls.run());
  return tracee.take_new_threads();
}

Result<> restore_thread(Tracee& restore_target, int host_id, const Thread& thread, int own_pid,
                        const std::vector<int>& cpus) {
  restore_binding(host_id, thread.cpu_places, cpus);
  setpriority(PRIO_PROCESS, host_id, thread.niceness);  // a failure becomes a warning
  Calls calls(restore_target, host_id);
  calls.add("set a thread's id address", SYS_set_tid_address, thread.id_address);
  calls.add("set a robust list", SYS_set_robust_list, thread.robust_list.start,
            thread.robust_list.size);
  calls.add("set a signal stack", SYS_sigaltstack, calls.place(thread.signal_stack), 0);
  calls.add("name a thread", SYS_prctl, PR_SET_NAME, calls.place_text(thread.name));
  calls.add("set a timer slack", SYS_prctl, PR_SET_TIMERSLACK, thread.timer_slack_nanoseconds);
  if (const auto [address, size, signature] = thread.rseq; address != 0) {
    calls.add("register restartable sequences", SYS_rseq, address, size, 0, signature);
  }
  restore_pending_signals(calls, thread.pending_signals, own_pid, thread.id);
  drop_capabilities(calls);
  FERRY_TRY(calls.run());
  FERRY_TRY(make_room_for_tiles(restore_target, host_id, thread.vector_registers));
  FERRY_TRY(restore_scheduling(host_id, thread.scheduling));
  restore_target.threads().at(host_id) = {std::bit_cast<Registers>(thread.registers),
                                          thread.blocked_signals};
  return restore_vector_registers(host_id, thread.vector_registers);
}

}  // namespace ferry::image
