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

Result<std::size_t> write_to_terminal(const std::vector<protocol::output::Printer::Text>& texts) {
  std::size_t count = 0;
  for (const auto& text : texts) {
    pollfd room{.fd = text.is_error ? STDERR_FILENO : STDOUT_FILENO, .events = POLLOUT};
    if (count > 0 && poll(&room, 1, 0) != 1) break;
    const Result<> written = write_all(room.fd, as_bytes(text.text));
    if (!written && count == 0) return tl::unexpected(written.error());
    if (!written) break;
    ++count;
  }
  return count;
}

}  // namespace ferry::cli
