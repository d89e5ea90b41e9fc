#include "link/rdma/transport.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "base/check.h"
#include "base/fd.h"
#include "base/timeouts/network.h"

namespace ferry::link::rdma {
namespace {

// A rank that cannot reach this many ports stops trying.
constexpr std::size_t unreachable_max = 1024;

// A device's descriptors belong to its library, and cannot be moved from the number of a standard
// one that the program has closed. These hold such numbers, and fail a read or a write likewise.
std::vector<Fd> hold_closed_standard_descriptors() {
  std::vector<Fd> held;
  while (true) {
    Fd next(open("/", O_PATH | O_CLOEXEC));
    if (!next || next.get() > STDERR_FILENO) return held;
    held.push_back(std::move(next));
  }
}

bool has_large_rings(const Connection& connection) {
  return connection.address().ring_bytes == large_ring_bytes;
}

}  // namespace

Transport::Transport(std::unique_ptr<Driver> driver, int epoll, Report report)
    : driver_(std::move(driver)), epoll_(epoll), report_(std::move(report)) {
  for (std::uint32_t index = 0; index < entries_.size(); ++index) entries_[index].id = index;
}

void Transport::arrive(bool is_required) {
  if (!driver_) return;
  close_device();
  limit_ = connections_max;
  unreachable_.clear();
  avoid_for_ = timeouts::rdma_port_avoided_min;
  has_fallen_back_ = false;
  const Result<> found = driver_->find_port();
  state_ = found ? State::ready : State::off;
  if (!found && is_required) fall_back(found.error().message);
}

bool Transport::retry() {
  if (state_ == State::lost && !device_ && driver_->find_port()) state_ = State::ready;
  avoided_for_ = unreachable_.empty() ? Duration() : avoided_for_ + timeouts::rdma_retry;
  if (unreachable_.empty() || avoided_for_ < avoid_for_) return false;
  unreachable_.clear();
  avoided_for_ = {};
  avoid_for_ *= 4;
  return true;
}

Result<> Transport::open_device() {
  const std::vector<Fd> held = hold_closed_standard_descriptors();
  device_ = FERRY_TRY(driver_->open());
  for (const int descriptor : device_->descriptors()) {
    epoll_event event{.events = EPOLLIN};
    if (descriptor >= 0 && epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) != 0)
      return fail_errno("cannot watch {}", device_->name());
  }
  report_(device_->name(), "");
  return {};
}

void Transport::close_device() {
  FERRY_CHECK(count_ == 0);
  if (!device_) return;
  // Closing would not do this while a child of the program has a copy of a descriptor.
  for (const int descriptor : device_->descriptors())
    epoll_ctl(epoll_, EPOLL_CTL_DEL, descriptor, nullptr);
  device_.reset();
  is_armed_ = false;
}

Transport::OwnedConnection Transport::make_connection() {
  if (room() == 0) return nullptr;
  Result<OwnedConnection> made = add_connection();
  if (made) return std::move(*made);
  if (count_ > 0) {
    limit_ = count_;
  } else {
    close_device();
    state_ = driver_->find_port() ? State::off : State::lost;
  }
  fall_back(made.error().message);
  return nullptr;
}

Result<Transport::OwnedConnection> Transport::add_connection() {
  if (!device_) FERRY_TRY(open_device());
  poll_all();  // the completion queue has no room for what closed connections have left
  Entry& entry = *std::ranges::find(entries_, nullptr, &Entry::connection);
  entry.id += connections_max;
  const bool is_large = large_count_ < large_rings_max;
  auto queue_pair =
      FERRY_TRY(device_->make_queue_pair(entry.id, is_large ? large_ring_bytes : small_ring_bytes));
  entry.connection = new Connection(std::move(queue_pair));
  ++count_;
  large_count_ += is_large ? 1 : 0;
  return OwnedConnection(entry.connection, Release{this});
}

void Transport::release(Connection* connection) {
  std::ranges::find(entries_, connection, &Entry::connection)->connection = nullptr;
  --count_;
  large_count_ -= has_large_rings(*connection) ? 1 : 0;
  delete connection;
  if (count_ == 0 && state_ != State::ready) close_device();
}

bool Transport::connect(Connection& connection, const Address& peer) {
  if (state_ != State::ready || unreachable_.contains(peer.port) || !device_->has_place_for(peer))
    return false;
  const Result<> connected = connection.connect(peer);
  if (connected) return true;
  fall_back(connected.error().message);
  on_failure(connection);
  return false;
}

void Transport::on_failure(const Connection& connection) {
  take_events();  // a port that has gone down is no fault of the peer's
  if (state_ != State::ready) return;
  unreachable_.insert(connection.peer());
  if (unreachable_.size() == unreachable_max) state_ = State::off;
  if (connection.failure() != nullptr)
    fall_back(fmt::format("a link on {} failed: {}", device_->name(), connection.failure()));
}

std::size_t Transport::poll_device() {
  const std::size_t count = device_->poll(completions_);
  for (const Completion& completion : std::span(completions_).first(count)) {
    const Entry& entry = entries_[completion.connection % connections_max];
    if (entry.connection != nullptr && entry.id == completion.connection)
      entry.connection->on_completion(completion);
  }
  return count;
}

// Peers get no credit meanwhile, so this ends.
void Transport::poll_all() {
  while (poll_device() == completions_.size()) continue;
}

// A completion from before the request causes no event.
bool Transport::arm() {
  if (count_ == 0) return true;
  if (!std::exchange(is_armed_, true)) device_->request_event();
  return !poll();
}

// A timed event is no news. A rank that took it for some would begin to spin again each time.
bool Transport::take_events() {
  if (!device_) return true;
  const Result<> taken = device_->take_events();
  is_armed_ = taken && count_ > 0 && device_->has_timed_events();
  if (is_armed_) device_->request_event();
  if (!taken) lose_device(taken.error().message);
  return !is_armed_;
}

void Transport::lose_device(const std::string& reason) {
  for (const Entry& entry : entries_) {
    if (entry.connection != nullptr) entry.connection->fail_with("the device failed");
  }
  if (std::exchange(state_, State::lost) == State::lost) return;
  unreachable_.clear();
  if (count_ == 0) close_device();
  fall_back(reason);
}

void Transport::fall_back(const std::string& reason) {
  const bool is_first = !std::exchange(has_fallen_back_, true);
  const bool has_port = state_ == State::ready && device_;
  if (is_first || !has_port) report_(has_port ? device_->name() : "", is_first ? reason : "");
}

}  // namespace ferry::link::rdma
