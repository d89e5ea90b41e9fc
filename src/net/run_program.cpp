#include "net/run_program.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <optional>

#include "base/spawn.h"
#include "net/worker.h"

namespace ferry::net {
namespace {

// Starting a program and waiting for its end can both wait for a file system, so a worker does
// them.
class Child {
 public:
  Result<> start(const std::vector<std::string>& arguments, int out) {
    const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDONLY));
    const pid_t pid = FERRY_TRY(spawn({arguments, {nothing.get(), out, out}}));
    const std::scoped_lock lock(mutex_);
    pid_ = pid;
    return {};
  }

  // From any thread.
  void kill_group() {
    const std::scoped_lock lock(mutex_);
    if (pid_ != 0) kill(-pid_, SIGKILL);
  }

  int reap() {
    int status = 0;
    if (pid_ == 0) return status;
    siginfo_t ended{};
    TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &ended, WEXITED | WNOWAIT));
    const std::scoped_lock lock(mutex_);
    waitpid(std::exchange(pid_, 0), &status, 0);
    return status;
  }

 private:
  std::mutex mutex_;
  pid_t pid_ = 0;
};

class RunningProgram {
 public:
  RunningProgram(Loop& loop, std::vector<std::string> arguments,
                 std::function<void(Result<std::string>)> done, Task on_first_output)
      : done_(std::move(done)), on_first_output_(std::move(on_first_output)), worker_(loop) {
    worker_.run(
        [child = child_, arguments = std::move(arguments)]() -> Result<Fd> {
          Pipe pipe = FERRY_TRY(make_pipe());
          FERRY_TRY(child->start(arguments, pipe.write_end.get()));
          return std::move(pipe.read_end);
        },
        [this, &loop](Result<Fd> output) {
          if (!output) return finish(tl::unexpected(output.error()));
          output_ = std::move(*output);
          watch_.emplace(loop, output_.get()).when_readable([this] { read_output(); });
          worker_.run([child = child_] { return Result<int>(child->reap()); },
                      [this](const Result<int>& status) { finish_with(status.value_or(SIGKILL)); });
        });
  }

  ~RunningProgram() {
    child_->kill_group();
    worker_.run([child = child_] {
      child->kill_group();  // it may have been starting
      child->reap();
    });
  }

 private:
  ssize_t read_block() {
    std::array<char, 16 * kibibyte> block;
    const ssize_t count = read(output_.get(), block.data(), block.size());
    if (count > 0 && on_first_output_) std::exchange(on_first_output_, nullptr)();
    if (count > 0 && text_.size() < 16 * mebibyte) text_.append(block.data(), count);
    return count;
  }

  void read_output() {
    if (read_block() != 0) watch_->when_readable([this] { read_output(); });
  }

  // A process that the program has left behind may keep the pipe open for good.
  void finish_with(int status) {
    watch_.reset();
    int unread_bytes = 0;
    ioctl(output_.get(), FIONREAD, &unread_bytes);
    for (ssize_t left = unread_bytes, count = 1; left > 0 && count > 0; left -= count)
      count = read_block();
    text_.erase(text_.find_last_not_of('\n') + 1);
    if (status == 0) return finish(text_);
    const bool not_run = WEXITSTATUS(status) == 126 || WEXITSTATUS(status) == 127;
    finish(tl::unexpected(Error{text_, not_run ? ENOENT : 0}));
  }

  void finish(Result<std::string> outcome) { std::exchange(done_, nullptr)(std::move(outcome)); }

  std::function<void(Result<std::string>)> done_;
  Task on_first_output_;
  std::shared_ptr<Child> child_ = std::make_shared<Child>();
  Fd output_;
  std::optional<Watch> watch_;
  std::string text_;
  Worker worker_;
};

}  // namespace

Pending run_program(Loop& loop, std::vector<std::string> arguments,
                    std::function<void(Result<std::string>)> done, Task on_first_output) {
  return std::make_shared<RunningProgram>(loop, std::move(arguments), std::move(done),
                                          std::move(on_first_output));
}

}  // namespace ferry::net
