#include "image/destination/restore_target.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "image/chosen_pid.h"
#include "image/destination/restore_policies.h"
#include "image/file_ids/guest_memory.h"
#include "image/memory/file_ends.h"
#include "image/memory/future_locking.h"
#include "image/memory/shared_memory_views.h"
#include "image/memory/sparse_blocks.h"
#include "image/memory/vm_flags.h"
#include "image/numa/binding.h"
#include "image/precopy/early_layout.h"
#include "image/proc.h"
#include "image/properties/call_filter.h"
#include "image/properties/compare.h"
#include "image/threads/call_timeout.h"
#include "image/threads/vdso_handlers.h"

namespace ferry::image {
namespace {

OpenMappedFile opener_of(const FileRestorer& files) {
  return std::bind_front(&FileRestorer::open, &files);
}

// A process with a gateway has run a vDSO in the parking area, where each kernel has its own place.
Result<> check_handlers(const RemoteMemory& memory, const Image& image, Range parked_vdso) {
  const FirstVdso& first = image.mm_fields.vdso;
  const Layout& layout = image.resources.layout;
  const bool has_gateway = layout.vdso != first.address;
  if (has_gateway ? layout.vdso == parked_vdso.start
                  : vdso_signature(first.elf) == vdso_signature(host_vdso()))
    return {};
  std::vector<Range> mapped(layout.mappings.size());
  std::ranges::transform(layout.mappings, mapped.begin(), &Mapping::range);
  const Range lost = has_gateway ? Range{stub::parking, stub::end - stub::parking}
                                 : Range{first.address, first.elf.size()};
  return check_no_handler_returns_to({lost}, memory, mapped, image.threads, image.signal_actions);
}

}  // namespace

void set_signal_action(Calls& calls, int signal, sighandler_t handler) {
  const SignalActions::value_type action{reinterpret_cast<std::uint64_t>(handler)};
  calls.add("set a signal's action", SYS_rt_sigaction, signal, calls.place(action), 0,
            sizeof(std::uint64_t));
}

Result<> RestoreTarget::empty(const MmapBase& mmap_base) {
  FERRY_TRY(tracee_.stop());
  FERRY_TRY(tracee_.plant_stub());
  parked_vdso_ = FERRY_TRY(clear_address_space(tracee_));
  return check_stack_room(tracee_, mmap_base);
}

void RestoreTarget::advise_early_memory(Calls& calls, int advice) const {
  for (const Mapping& mapping : early_.mappings) {
    if (!has_flag(mapping.vm_flags, "dc"))
      calls.add("keep memory from a child", SYS_madvise, mapping.range.start, mapping.range.size,
                advice);
  }
}

// If the child inherited the pages that went ahead, each would cost this process a fault later.
Result<RestoreTarget> RestoreTarget::fork(const TreeNode& node) {
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  if (node.parent_thread != 0) FERRY_TRY(create_threads(tracee_, {node.parent_thread}, threads_));
  Calls calls(tracee_, node.parent_thread != 0 ? threads_.at(node.parent_thread) : tracee_.pid());
  const int socket = FERRY_TRY(fd_passer_.pass(calls, theirs.get()));
  const bool is_orphan = node.parent == TreeNode::keeper;
  const clone_args arguments{.flags = is_orphan ? CLONE_PARENT : 0U,
                             .exit_signal = is_orphan ? 0U : SIGCHLD};
  advise_early_memory(calls, MADV_DONTFORK);
  FERRY_TRY(add_clone(calls, broker_of(tracee_.pid()),
                      fmt::format("start a process with pid {}", node.pid), arguments, node.pid));
  advise_early_memory(calls, MADV_DOFORK);
  fd_passer_.close(calls, socket);
  FERRY_TRY(calls.run());

  RestoreTarget child(process_, FERRY_TRY(tracee_.split_off(tracee_.take_new_threads().at(0))),
                      std::move(ours));
  Calls first_calls(child.tracee_);
  child.fd_passer_.renumber(first_calls, socket, 0);
  FERRY_TRY(first_calls.run());
  return child;
}

Result<> RestoreTarget::make_early_room(Layout early, const FileRestorer& files) {
  early_ = std::move(early);
  FERRY_TRY(lay_out(tracee_, early_, {}, {opener_of(files)}, fd_passer_));
  smaps_.prepare(tracee_.pid(), early_);
  return {};
}

Result<> RestoreTarget::make_room(const Image& image, const FileRestorer& files,
                                  OpenFiles& open_files) {
  FERRY_TRY(check_protections(protections_in(image.resources.layout), process_.accepted));
  FERRY_TRY(restore_attributes(tracee_, image.attributes));
  const Ranges kept = early_part_kept_in(image.resources.layout);
  const auto open_descriptor = [&](DescriptorId id) { return open_files.open_early(id, files); };
  FERRY_TRY(change_layout(image.resources.layout, kept, {opener_of(files), open_descriptor}));
  if (kept.empty()) smaps_.prepare(tracee_.pid(), image.resources.layout);
  return {};
}

Ranges RestoreTarget::early_part_kept_in(const Layout& layout) const {
  return still_mapped(early_, layout);
}

Result<> RestoreTarget::change_layout(const Layout& layout, const Ranges& kept,
                                      const MappedFiles& files) {
  Calls calls(tracee_);
  for (const auto [start, size] : difference(ranges_of(early_), kept))
    calls.add("unmap memory", SYS_munmap, start, size);
  FERRY_TRY(calls.run());
  return lay_out(tracee_, layout, kept, files, fd_passer_);
}

// While SIGCHLD is ignored, the kernel reaps the twin and adds nothing to this process's usage.
Result<int> RestoreTarget::fork_twin(const Image& snapshot, int fd_socket) {
  const Layout unsealed{.vdso = snapshot.resources.layout.vdso};
  FERRY_TRY(place_vdso(tracee_, unsealed, snapshot.mm_fields.vdso, parked_vdso_));
  FERRY_TRY(store_cpu_history(memory(), snapshot.cpu_times));
  MmFields mm_fields = snapshot.mm_fields;
  mm_fields.executable.reset();
  Calls calls(tracee_);
  FERRY_TRY(restore_mm_fields(calls, mm_fields, {}, fd_passer_));
  set_signal_action(calls, SIGCHLD, SIG_IGN);
  const int socket = FERRY_TRY(fd_passer_.pass(calls, fd_socket));
  calls.add("start the twin", SYS_clone, CLONE_VM | SIGCHLD, 0, 0, 0, 0);
  fd_passer_.close(calls, socket);
  FERRY_TRY(calls.run());

  Tracee twin = FERRY_TRY(tracee_.split_off(tracee_.take_new_threads().at(0)));
  Calls first_calls(twin);
  first_calls.add("give the twin its socket", SYS_dup2, socket, 0);
  first_calls.add("give the twin its socket", SYS_close, socket);
  FERRY_TRY(first_calls.run());
  Context& idle = twin.threads().at(twin.pid());
  idle.blocked_signals = ~0ULL;
  idle.registers.rip = stub::system_call;
  idle.registers.rax = SYS_pause;
  idle.registers.orig_rax = -1;
  FERRY_TRY(twin.let_go());
  return twin.pid();
}

Result<> RestoreTarget::take_over_from_twin(Layout kept) {
  FERRY_TRY(memory().write(stub::code, stub::machine_code()));
  early_ = std::move(kept);
  parked_vdso_ = FERRY_TRY(clear_address_space(tracee_, ranges_of(early_)));
  Calls calls(tracee_);
  set_signal_action(calls, SIGCHLD, SIG_DFL);
  FERRY_TRY(calls.run());
  return {};
}

Result<> RestoreTarget::keep_pages_small(const Ranges& sparse_blocks) {
  return make_page_tables(tracee_, sparse_blocks);
}

Result<> RestoreTarget::drop_pages(const Ranges& pages) {
  Calls calls(tracee_);
  for (const auto [start, size] : pages)
    calls.add("drop pages", SYS_madvise, start, size, MADV_DONTNEED);
  FERRY_TRY(calls.run());
  return {};
}

// The directory and the signal actions go in the same batch of calls, which saves a switch.
Result<> RestoreTarget::finish_address_space(const Image& image, const FileRestorer& files) {
  FERRY_TRY(check_handlers(memory(), image, parked_vdso_.front()));
  FERRY_TRY(place_vdso(tracee_, image.resources.layout, image.mm_fields.vdso, parked_vdso_));
  Calls calls(tracee_);
  FERRY_TRY(seal_layout(calls, image.resources.layout, files, fd_passer_, process_.accepted));
  FERRY_TRY(restore_mm_fields(calls, image.mm_fields, opener_of(files), fd_passer_));
  FERRY_TRY(enter_directory(calls, image.resources.working_directory, files));
  restore_signal_actions(calls, image.signal_actions);
  std::set<int> numbers;
  for (const Descriptor& descriptor : image.resources.descriptors)
    numbers.insert(descriptor.number);
  fd_passer_.make_way(calls, numbers);
  calls.add("keep the CPU times from its children", SYS_madvise, stub::cpu_times,
            stub::call_table - stub::cpu_times, MADV_WIPEONFORK);
  FERRY_TRY(calls.run());
  return store_cpu_history(memory(), image.cpu_times);
}

Result<> RestoreTarget::start_threads(const Image& image, const NodeMap& node_map) {
  FERRY_TRY(restore_threads(image));
  return restore_numa_policies(image, node_map);
}

Result<> RestoreTarget::open_descriptors(const Image& image, DescriptorSources sources) {
  FERRY_TRY(await_clocks(process_.identity->clocks, image.frozen_at));
  sources.elapsed = now() - image.frozen_at.monotonic;
  return restore_descriptors(tracee_, image.pid, image.resources.descriptors, sources, fd_passer_);
}

Result<> RestoreTarget::restore_numa_policies(const Image& image, const NodeMap& node_map) {
  for (const auto& thread : image.threads)
    FERRY_TRY(check_nodes_remain(thread.numa_policy, node_map, process_.accepted));
  for (const Mapping& mapping : image.resources.layout.mappings)
    FERRY_TRY(check_nodes_remain(mapping.numa_policy, node_map, process_.accepted));
  PolicyRestorer policies(tracee_, node_map, image.resources.layout, process_.warnings);
  for (std::size_t i = 0; i < image.threads.size(); ++i)
    FERRY_TRY(policies.restore_thread(host_ids_[i], image.threads[i].numa_policy));
  return policies.restore_ranges();
}

Result<> RestoreTarget::compare_memory(const Image& image) {
  const Layout& layout = image.resources.layout;
  const Range vdso{image.mm_fields.vdso.address, image.mm_fields.vdso.elf.size()};
  const std::string smaps = FERRY_TRY(smaps_.read(tracee_, layout));
  process_.warnings.merge(FERRY_TRY(compare_mappings(layout, smaps, vdso, process_.accepted)));
  if (layout.locks_future_mappings) process_.warnings.emplace(future_locking_warning);
  return {};
}

Result<> RestoreTarget::enter_directory(Calls& calls, const std::string& path,
                                        const FileRestorer& files) {
  const Fd directory = FERRY_TRY(files.open_directory(path, O_PATH));
  const int number = FERRY_TRY(fd_passer_.pass(calls, directory.get()));
  calls.add("enter " + path, SYS_fchdir, number);
  fd_passer_.close(calls, number);
  return {};
}

Result<> RestoreTarget::restore_threads(const Image& image) {
  const int own_pid = image.pid;
  if (image.threads.empty()) return fail("the image has no thread");
  std::vector<std::int32_t> ids(image.threads.size());
  std::ranges::transform(image.threads, ids.begin(), &Thread::id);
  threads_[ids.front()] = tracee_.pid();
  FERRY_TRY(create_threads(tracee_, ids, threads_));
  for (const std::int32_t id : ids) host_ids_.push_back(threads_.at(id));

  for (std::size_t i = 0; i < image.threads.size(); ++i) {
    FERRY_TRY(restore_thread(tracee_, host_ids_.at(i), image.threads[i], own_pid, process_.cpus));
  }
  Calls calls(tracee_);
  // The source's copy has had these too.
  discard_signals(calls, from_outside(FERRY_TRY(capture_pending_signals(tracee_.pid(), true))));
  restore_pending_signals(calls, image.pending_signals, own_pid, std::nullopt);
  FERRY_TRY(create_timers(calls, image.timers));
  FERRY_TRY(calls.run());
  restored_signals_ = FERRY_TRY(capture_pending_signals(tracee_.pid(), true));
  return {};
}

PendingSignals RestoreTarget::signals_from_outside() const {
  const Result<PendingSignals> pending = capture_pending_signals(tracee_.pid(), true);
  return pending ? from_outside(sent_since(restored_signals_, *pending)) : PendingSignals();
}

Result<> RestoreTarget::make_ready(const Image& image) {
  FERRY_TRY(restore_file_ends(memory(), image.resources.layout));
  if (const auto guest = GuestMemory::find(memory()))
    FERRY_TRY(guest->write_cpus(image.attributes.host_cpus, offered_cpus(process_.cpus)));
  FERRY_TRY(unmap_views(tracee_, image.resources.layout.views));
  for (std::size_t i = 0; i < image.threads.size(); ++i)
    FERRY_TRY(
        restore_properties(tracee_, host_ids_[i], image.threads[i].properties, image.inherited));
  FERRY_TRY(restore_call_filter(tracee_, image.attributes.limits));
  FERRY_TRY(raise_limits(tracee_.pid(), image.attributes.limits, process_.accepted));
  FERRY_TRY(restore_limits(tracee_.pid(), image.attributes.limits));
  FERRY_TRY(compare_threads_with(image));
  FERRY_TRY(resume_timeouts(image));
  return tracee_.restore_contexts();
}

Result<> RestoreTarget::compare_threads_with(const Image& image) {
  const int keeper_pid = process_.kept->keeper_pid();
  const Properties inherited = FERRY_TRY(read_inherited_properties(keeper_pid));
  for (std::size_t i = 0; i < image.threads.size(); ++i) {
    const Properties rebuilt = FERRY_TRY(capture_properties(tracee_, host_ids_[i], keeper_pid));
    FERRY_TRY(compare_threads({image.threads[i].properties, image.inherited}, {rebuilt, inherited},
                              process_.accepted, process_.warnings));
  }
  return {};
}

// The signal of a timer that expires before the commit stays pending. A call that waits with a
// timeout waits longer by the time that the vote takes.
Result<> RestoreTarget::resume_timeouts(const Image& image) {
  Calls calls(tracee_);
  start_timers(calls, image.timers, now() - image.frozen_at.monotonic);
  FERRY_TRY(calls.run());
  for (std::size_t i = 0; i < image.threads.size(); ++i) {
    if (const auto deadline = image.threads[i].call_deadline) {
      FERRY_TRY(
          set_time_left(memory(), tracee_.threads().at(host_ids_[i]).registers, *deadline - now()));
    }
  }
  return {};
}

}  // namespace ferry::image
