#include "agent/run_program.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <optional>

#include "base/spawn.h"

namespace ferry::agent {
namespace {

class RunningProgram {
 public:
  RunningProgram(net::Loop& loop, std::vector<std::string> arguments,
                 std::function<void(Result<std::string>)> done)
      : done_(std::move(done)), failure_(loop) {
    const Result<> started = start(loop, std::move(arguments));
    if (!started) failure_.after(0s, [this, started] { finish(tl::unexpected(started.error())); });
  }

  ~RunningProgram() {
    if (pid_ != 0 && kill(-pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
  }

 private:
  Result<> start(net::Loop& loop, std::vector<std::string> arguments) {
    const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDONLY));
    Pipe pipe = FERRY_TRY(make_pipe());
    const int out = pipe.write_end.get();
    pid_ = FERRY_TRY(spawn({std::move(arguments), {nothing.get(), out, out}}));
    output_ = std::move(pipe.read_end);
    watch_.emplace(loop, output_.get());
    watch_->when_readable([this] { read_output(); });
    return {};
  }

  void read_output() {
    std::array<char, 16 * kibibyte> block;
    const ssize_t count = read(output_.get(), block.data(), block.size());
    if (count > 0 && text_.size() < 16 * mebibyte) text_.append(block.data(), count);
    if (count != 0) return watch_->when_readable([this] { read_output(); });
    int status = 0;
    TEMP_FAILURE_RETRY(waitpid(std::exchange(pid_, 0), &status, 0));
    text_.erase(text_.find_last_not_of('\n') + 1);
    if (status == 0) return finish(text_);
    const bool not_run = WEXITSTATUS(status) == 126 || WEXITSTATUS(status) == 127;
    finish(tl::unexpected(Error{text_, not_run ? ENOENT : 0}));
  }

  void finish(Result<std::string> outcome) { std::exchange(done_, nullptr)(std::move(outcome)); }

  std::function<void(Result<std::string>)> done_;
  net::Timer failure_;
  pid_t pid_ = 0;
  Fd output_;
  std::optional<net::Watch> watch_;
  std::string text_;
};

}  // namespace

net::Pending run_program(net::Loop& loop, std::vector<std::string> arguments,
                         std::function<void(Result<std::string>)> done) {
  return std::make_shared<RunningProgram>(loop, std::move(arguments), std::move(done));
}

}  // namespace ferry::agent
