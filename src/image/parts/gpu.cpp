// The state of NVIDIA's driver in a rank's processes. The driver turns it into ordinary memory
// before the freeze, and takes it back at the destination before the vote. See journal/gpus.md.
#include "base/timeouts/gpu.h"

#include "base/log.h"
#include "base/refusal.h"
#include "image/arriving_rank.h"
#include "image/gpu/checkpoint.h"
#include "image/gpu/signs.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"

namespace ferry::image {

const gpu::Use& gpu::use_of(Process& process) {
  return *process.state().gpu;
}

std::shared_ptr<gpu::Use> gpu::share_use_of(Process& process) {
  return process.state().gpu;
}

Duration gpu::Use::driver_time() const {
  if (!has_cuda) return {};
  return timeouts::gpu_move + timeouts::gpu_move_per_gibibyte * (bytes / mebibyte) / 1024;
}

namespace {

Error refusal_of_driver() {
  return {
      "the GPU's driver has refused to save it, as it does with managed memory "
      "(cudaMallocManaged) and with memory that is shared through CUDA IPC"};
}

// This lets CUDA ranks move. It is off because this code has run only on a stand-in for the driver.
// Set it where `make gpu-trials` passes. See journal/gpus.md.
Result<> check_switched_on(int pid, std::string_view device) {
  if (gpu::variable_of(pid, "FERRY_MOVE_GPUS") == "1") return {};
  return fail("it uses a GPU ({}); to try moving CUDA ranks, start the job with FERRY_MOVE_GPUS=1",
              device);
}

class GpuSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember& member,
                                 const FdInfo& seen) override {
    if (gpu::is_device(seen.name)) return claim_device(found, member, seen.name);
    if (!S_ISSOCK(seen.status.st_mode)) return {};
    const std::optional<std::int32_t> type = FERRY_TRY(gpu::examine_socket(seen));
    return type ? Claim::take(encode(*type)) : Claim();
  }

  Result<Claim> claim_mapping(const Inspection& found, const TreeMember& member,
                              const SmapsEntry& entry) override {
    FERRY_TRY(gpu::examine_mapping(entry));
    return gpu::is_device(entry.name) ? claim_device(found, member, entry.name) : Claim();
  }

  // This follows the claims.
  Result<> inspect(Inspection& found) override {
    const std::set<int> claimed = std::exchange(claimed_pids_, {});
    if (found.purpose == Purpose::glance) note_size(found, claimed);
    if (found.purpose != Purpose::status && found.purpose != Purpose::forecast) return {};
    if (use().is_held)
      return fail_transient("the GPU's driver has yet to end the work of an earlier move");
    needs_ = {};
    host_pids_.clear();
    FERRY_TRY(found.for_each([&](const InspectedProcess& each) {
      return claimed.contains(each.member.host_pid) ? add_process(found, each.member) : Result<>();
    }));
    use().has_cuda = !host_pids_.empty();
    use().bytes = needs_.bytes();
    for (std::size_t number = 0; gpu::Need & need : needs_.devices)
      need.peak_bytes = use().raise_peak(number++, need.bytes);
    if (use().refused_mappings == 0 ||
        use().refused_mappings != gpu::digest_of_device_mappings(host_pids_))
      return {};
    return tl::unexpected(refusal_of_driver());
  }

  // The rank will grow by its device memory.
  Result<Needs> needs(const Inspection&) override {
    if (host_pids_.empty()) return {};
    driver_ = std::make_unique<gpu::Driver>();
    needs_.is_dry_run = rank().is_dry_run;
    if (!needs_.is_dry_run)
      FERRY_TRY(driver_->ask({gpu::Call::start}, gpu::Driver::at_most(timeouts::gpu_call)));
    return Needs{encode(needs_), needs_.bytes()};
  }

  Result<> quiesce() override {
    if (host_pids_.empty() || rank().is_dry_run) return {};
    FERRY_TRY(begin_checkpoint());
    const Result<> done = checkpoint_->await();
    if (done || done.error().error_number != ENOTSUP)
      return with_context("cannot save the state of its GPUs", done);
    use().refused_mappings = gpu::digest_of_device_mappings(host_pids_);
    return tl::unexpected(refusal_of_driver());
  }

  void resume() override { abandon(); }

  void abandon() override {
    const std::scoped_lock lock(mutex_);
    is_given_up_ = true;
    if (checkpoint_) checkpoint_->undo();
  }

 private:
  gpu::Use& use() const { return *rank().process.gpu; }

  Result<Claim> claim_device(const Inspection& found, const TreeMember& member,
                             std::string_view path) {
    if (!found.is_frozen()) {
      if (!claimed_pids_.contains(member.host_pid))
        FERRY_TRY(check_switched_on(member.host_pid, path));
      claimed_pids_.insert(member.host_pid);
      return Claim::leave_out();
    }
    if (std::ranges::count(host_pids_, member.host_pid) == 0)
      return fail_transient("it has begun to use a GPU during the move");
    return fail("it still has {} open after the checkpoint of its GPUs", path);
  }

  Result<gpu::Survey> survey_for(const Inspection& found) const {
    const Duration age_max = found.is_for_status() ? timeouts::gpu_survey_age_for_status
                                                   : timeouts::gpu_survey_age_for_move;
    return gpu::survey_node(std::min(age_max, Clock::now() - use().restored_at.load()));
  }

  // A change brings the thorough look, which says what is wrong if the GPUs cannot be listed.
  void note_size(Inspection& found, const std::set<int>& pids) const {
    if (pids.empty() || use().is_held) return;
    for (const gpu::Device& device : survey_for(found).value_or(gpu::Survey()).devices) {
      for (const auto& [pid, bytes] : device.contexts) {
        if (pids.contains(pid)) found.note(std::to_string(bytes));
      }
    }
  }

  Result<> add_process(const Inspection& found, const TreeMember& member) {
    const int pid = member.host_pid;
    if (!gpu::find_drivers_thread(pid))
      return fail(
          "it has a GPU open without having started CUDA, as a monitor or the fork of a CUDA "
          "process has");
    const gpu::Survey node = FERRY_TRY(survey_for(found));
    FERRY_TRY(gpu::add_process(needs_, node, pid, gpu::visible_devices_of(pid)));
    needs_.pids.push_back(member.node.pid);
    host_pids_.push_back(pid);
    call_time_max_ = gpu::call_time_max(node);
    return {};
  }

  Result<> begin_checkpoint() {
    const std::scoped_lock lock(mutex_);
    if (is_given_up_ || !driver_) return fail("the move has been given up");
    checkpoint_ =
        FERRY_TRY(gpu::Checkpoint::begin({rank().process.gpu, std::move(driver_), needs_,
                                          host_pids_, rank().process.kept->keeper_pid(),
                                          call_time_max_, rank().process.share_of_free_memory()}));
    return {};
  }

  std::set<int> claimed_pids_;  // in the inspection that is under way
  gpu::Needs needs_;
  std::vector<int> host_pids_;  // in the order of needs_.pids
  Duration call_time_max_{};
  std::unique_ptr<gpu::Driver> driver_;
  std::mutex mutex_;  // for the two below
  bool is_given_up_ = false;
  std::unique_ptr<gpu::Checkpoint> checkpoint_;
};

class GpuDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView section) override {
    if (section.empty()) return {};
    needs_ = FERRY_TRY(decode<gpu::Needs>(section));
    const gpu::Survey node = FERRY_TRY(
        with_context("it needs a GPU", gpu::survey_node(timeouts::gpu_survey_age_for_move)));
    pairs_ = FERRY_TRY(
        booking_.book(needs_, node, gpu::visible_devices_of(getpid()), rank().process->accepted));
    gpu::Use& use = *rank().process->gpu;
    use.has_cuda = true;
    use.bytes = use.host_copy_bytes = needs_.bytes();
    for (std::size_t number = 0; const gpu::Need& need : needs_.devices)
      use.raise_peak(number++, need.peak_bytes);
    call_time_max_ = gpu::call_time_max(node) + 4 * use.driver_time();
    return needs_.is_dry_run ? Result<>() : ask({gpu::Call::start});
  }

  Result<Fd> open(ByteView state, int /*flags*/) override {
    return gpu::make_drivers_listener(FERRY_TRY(decode<std::int32_t>(state)));
  }

  // The driver checks its own state in the restore.
  Result<> verify() override { return {}; }

  // All comparisons are done by now. The program's own threads stay stopped, so a failure is an
  // ordinary abort.
  Result<> seal() override {
    for (const Image& each : rank().image.processes) {
      if (std::ranges::count(needs_.pids, each.pid) == 0) continue;
      FERRY_TRY(with_context("cannot restore the state of its GPUs",
                             restore_in(rank().tree.process(each).tracee())));
    }
    rank().process->gpu->restored_at = Clock::now();
    booking_.release();
    return {};
  }

 private:
  Result<> ask(const gpu::Request& request) {
    return driver_.ask(request, gpu::Driver::at_most(call_time_max_)).map([](auto&&) {});
  }

  Result<> restore_in(Tracee& tracee) {
    const std::optional<int> thread = gpu::find_drivers_thread(tracee.pid());
    if (!thread) return fail("it has no thread of the driver");
    const Instant began = Clock::now();
    const std::uint64_t mask =
        FERRY_TRY(rank().tracer.run([&] { return tracee.let_go_without_signals(*thread); }));
    FERRY_TRY(ask({gpu::Call::resume, tracee.pid(), pairs_}));
    log_info("process {}: the restore of its GPUs has taken {:.2f} s", tracee.pid(),
             to_seconds(Clock::now() - began));
    return rank().tracer.run([&]() -> Result<> {
      FERRY_TRY(tracee.stop());  // also the threads that the driver has started
      if (tracee.threads().contains(*thread)) tracee.threads()[*thread].blocked_signals = mask;
      return {};
    });
  }

  gpu::Needs needs_;
  gpu::Booking booking_;
  std::vector<gpu::UuidPair> pairs_;
  Duration call_time_max_{};
  gpu::Driver driver_;
};

}  // namespace

StatePart gpu_part() {
  return make_part<GpuSource, GpuDestination>("gpu");
}

}  // namespace ferry::image
