#include "image/gpu/checkpoint.h"

#include <poll.h>

#include "base/log.h"
#include "base/refusal.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/gpu.h"
#include "image/borrow.h"
#include "image/gpu/signs.h"
#include "image/proc.h"

namespace ferry::image::gpu {

struct Checkpoint::Work : Plan {
  enum class Verdict : std::uint8_t { open, undo, drop };

  explicit Work(Plan plan) : Plan(std::move(plan)) {}

  std::vector<Fd> pidfds;
  Booking booking;
  std::promise<Result<>> promise;
  std::future<Result<>> outcome = promise.get_future();
  std::atomic<Verdict> verdict = Verdict::open;

  void decide(Verdict wanted) {
    Verdict expected = Verdict::open;
    verdict.compare_exchange_strong(expected, wanted);
    verdict.notify_one();
  }

  Result<> check_alive(std::size_t process) const {
    pollfd end{pidfds[process].get(), POLLIN};
    return poll(&end, 1, 0) == 1 ? fail("the process has ended") : Result<>();
  }

  Result<> call(Call name, std::size_t process) {
    const Instant began = Clock::now();
    use->answer_due = began + call_time_max;
    const int thread = find_drivers_thread(host_pids[process]).value_or(0);
    const auto answer =
        driver->ask({name, host_pids[process], {}, thread}, [&] { return check_alive(process); });
    use->answer_due = never;
    log_info("process {}: the {} of its GPUs has taken {:.2f} s", host_pids[process],
             name == Call::lock ? "lock" : (name == Call::resume ? "restore" : "checkpoint"),
             to_seconds(Clock::now() - began));
    return answer.map([](const Survey&) {});
  }

  // The second attempt is for a helper that has died, and for an unlock that has failed.
  Result<> resume(std::size_t process) {
    const Result<> first = call(Call::resume, process);
    return first || !check_alive(process) || call(Call::resume, process) ? Result<>() : first;
  }

  // Its next CUDA call would never return, and the job would hang.
  void kill_rank(const Error& error) const {
    use->set_loss(error.message);
    for (const int pid : with_descendants(keeper_pid)) {
      if (pid != keeper_pid) kill(pid, SIGKILL);
    }
  }

  // Once the rank is locked, its device memory stays as it is. Both nodes have booked the size that
  // the inspection saw, so a rank that has grown by much begins its move anew.
  Result<> check_size() {
    constexpr std::uint64_t parts = 16;
    const Survey node = FERRY_TRY(survey_node({}));
    Needs now;
    for (const int pid : host_pids) FERRY_TRY(add_process(now, node, pid, ""));  // only its use
    use->bytes = use->host_copy_bytes = now.bytes();
    if (now.bytes() <=
        std::max(needs.bytes(), std::min(free_host_bytes, needs.bytes() + needs.bytes() / parts)))
      return {};
    return fail_transient("its device memory has grown from {} to {} MiB during the move",
                          needs.bytes() / mebibyte, now.bytes() / mebibyte);
  }

  void run() {
    Result<> done;
    std::size_t touched = 0;
    const auto goes_on = [&] { return done && verdict == Verdict::open; };
    while (goes_on() && touched < host_pids.size()) {
      done = call(Call::lock, touched);
      if (done || done.error().transient) ++touched;  // a helper that has died may have the lock
    }
    if (goes_on()) done = check_size();
    if (!done) use->host_copy_bytes = 0;
    for (std::size_t process = 0; goes_on() && process < touched; ++process)
      done = call(Call::checkpoint, process);
    if (verdict != Verdict::open) done = fail("the move has been given up");
    promise.set_value(done);
    verdict.wait(Verdict::open);
    for (std::size_t process = 0; verdict == Verdict::undo && process < touched; ++process) {
      if (const Result<> back = resume(process); !back) return kill_rank(back.error());
    }
    booking.release();
    driver.reset();
    use->restored_at = Clock::now();
    use->is_held = false;
  }
};

Result<std::unique_ptr<Checkpoint>> Checkpoint::begin(Plan plan) {
  const auto work = std::make_shared<Work>(std::move(plan));
  for (const int pid : work->host_pids) work->pidfds.push_back(FERRY_TRY(open_pidfd(pid)));
  work->booking.keep_at_source(work->needs);
  work->use->is_held = true;
  start_thread_without_signals([work] { work->run(); }).detach();
  return std::make_unique<Checkpoint>(work);
}

Checkpoint::~Checkpoint() {
  work_->decide(Work::Verdict::drop);
}

Result<> Checkpoint::await() {
  while (work_->outcome.wait_for(timeouts::gpu_poll_interval) != std::future_status::ready) {
    if (work_->verdict != Work::Verdict::open) return fail("the move has been given up");
    if (work_->use->is_hung())
      return fail_as(
          ErrorKind::hang,
          "the GPU's driver has not answered within {} s, and the rank's CUDA calls wait until it "
          "does",
          work_->call_time_max / 1s);
  }
  return work_->outcome.get();
}

void Checkpoint::undo() {
  work_->decide(Work::Verdict::undo);
}

}  // namespace ferry::image::gpu
