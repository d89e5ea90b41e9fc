#include "cli/console/terminal.h"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/deaf_thread.h"

namespace ferry::cli {

struct Errands::Shared {
  std::mutex mutex;
  std::condition_variable wake;
  net::Loop* loop = nullptr;  // until the owner is gone
  std::function<net::Task()> errand;

  static void serve(const std::shared_ptr<Shared>& shared);
};

Errands::Errands(net::Loop& loop) : shared_(std::make_shared<Shared>()) {
  shared_->loop = &loop;
  // A closed pipe, or a terminal that belongs to another job, then gives an error and no signal.
  start_deaf_thread(Shared::serve, shared_).detach();
}

Errands::~Errands() {
  const std::lock_guard lock(shared_->mutex);
  shared_->loop = nullptr;
  shared_->wake.notify_one();
}

void Errands::run(std::function<net::Task()> errand) {
  const std::lock_guard lock(shared_->mutex);
  shared_->errand = std::move(errand);
  shared_->wake.notify_one();
}

void Errands::Shared::serve(const std::shared_ptr<Shared>& shared) {
  std::unique_lock lock(shared->mutex);
  for (;;) {
    shared->wake.wait(lock, [&] { return shared->errand || shared->loop == nullptr; });
    if (shared->loop == nullptr) return;
    const auto errand = std::exchange(shared->errand, {});
    lock.unlock();
    net::Task afterwards = errand();
    lock.lock();
    if (shared->loop == nullptr) return;
    shared->loop->post([shared, afterwards = std::move(afterwards)] {
      if (shared->loop != nullptr) afterwards();
    });
  }
}

Result<> write_to_terminal(const std::vector<protocol::output::Printer::Text>& texts) {
  for (const auto& [is_error, text] : texts) {
    FERRY_TRY(write_all(is_error ? STDERR_FILENO : STDOUT_FILENO, as_bytes(text)));
  }
  return {};
}

Bytes read_from_terminal() {
  Bytes bytes(protocol::output::chunk_bytes_max);
  for (;;) {
    pollfd wanted{.fd = STDIN_FILENO, .events = POLLIN};
    poll(&wanted, 1, -1);
    const ssize_t count = read(STDIN_FILENO, bytes.data(), bytes.size());
    const int error = errno;
    const pid_t foreground = tcgetpgrp(STDIN_FILENO);
    const bool in_background = error == EIO && foreground > 0 && foreground != getpgrp();
    if (count >= 0 || !(error == EAGAIN || error == EINTR || in_background)) {
      bytes.resize(std::max<ssize_t>(count, 0));
      return bytes;
    }
    if (in_background) std::this_thread::sleep_for(200ms);
  }
}

}  // namespace ferry::cli
