#include "link/relay.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/log.h"
#include "base/thread_without_signals.h"
#include "link/packet_sink.h"

namespace ferry::link {
namespace {

using protocol::relay::Header;

// A third shows that the other node has lost the first two.
constexpr std::size_t connections_in_trunk_max = 2;

}  // namespace

Relay::Relay(Switchboard switchboard, std::shared_ptr<Inbox> inbox, WantTrunk want_trunk)
    : switchboard_(std::move(switchboard)),
      inbox_(std::move(inbox)),
      want_trunk_(std::move(want_trunk)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      task_signal_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Result<std::unique_ptr<Relay>> Relay::start(Switchboard switchboard, std::shared_ptr<Inbox> inbox,
                                            WantTrunk want_trunk) {
  std::unique_ptr<Relay> relay(
      new Relay(std::move(switchboard), std::move(inbox), std::move(want_trunk)));
  epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (epoll_ctl(relay->epoll_.get(), EPOLL_CTL_ADD, relay->task_signal_.get(), &event) != 0)
    return fail_errno("cannot start a relay");
  relay->thread_ = start_thread_without_signals(&Relay::run, relay.get());
  pthread_setname_np(relay->thread_.native_handle(), "ferry-relay");
  return relay;
}

Relay::~Relay() {
  if (!thread_.joinable()) return;
  post([this] { is_stopping_ = true; });
  thread_.join();
}

void Relay::post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) eventfd_write(task_signal_.get(), 1);
}

void Relay::run_tasks() {
  std::unique_lock lock(mutex_);
  eventfd_t count = 0;
  eventfd_read(task_signal_.get(), &count);
  const auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

void Relay::tell(std::function<void(Switchboard&)> news) {
  post([this, news = std::move(news)] { news(switchboard_); });
}

void Relay::add_port(Rank rank, Epoch epoch, std::uint32_t program, std::shared_ptr<Link> link) {
  post([=, this, link = std::move(link)] {
    end_port(rank);
    End& port = ports_[rank];
    port.link = link;
    switchboard_.open_port(rank, epoch, program);
    if (!watch(port, EPOLL_CTL_ADD)) end_port(rank);
  });
}

// The rank's last packets have the acknowledgements that its peers wait for.
void Relay::remove_port(Rank rank) {
  post([=, this] {
    const auto port = ports_.find(rank);
    while (port != ports_.end() && read_port(rank, port->second) == ReadResult::something) continue;
    end_port(rank);
  });
}

void Relay::end_port(Rank rank) {
  if (auto port = ports_.extract(rank)) watch(port.mapped(), EPOLL_CTL_DEL);
  switchboard_.close_port(rank);
}

void Relay::add_trunk(NodeId node, std::shared_ptr<Link> link) {
  post([=, this, link = std::move(link)] {
    if (trunks_[node].size() == connections_in_trunk_max) end_trunk(node, /*has_failed=*/false);
    End& end = trunks_[node].emplace_back();
    end.link = link;
    ++connections_;
    switchboard_.trunk_opened(node);
    log_debug("relay: has a connection with node {}", node);
    if (!watch(end, EPOLL_CTL_ADD)) end_trunk(node, /*has_failed=*/true);
  });
}

void Relay::fail_trunk(NodeId node) {
  post([=, this] {
    if (!trunks_.contains(node)) switchboard_.trunk_ended(node, /*has_failed=*/true);
  });
}

void Relay::close_trunk(NodeId node) {
  post([=, this] {
    if (trunks_.contains(node)) end_trunk(node, /*has_failed=*/false);
  });
}

void Relay::close_trunks() {
  post([this] {
    write_trunks();
    while (!trunks_.empty()) end_trunk(trunks_.begin()->first, /*has_failed=*/false);
  });
}

void Relay::end_trunk(NodeId node, bool has_failed) {
  log_debug("relay: the trunk to node {} has {}", node, has_failed ? "failed" : "ended");
  const auto trunk = trunks_.extract(node);
  for (End& end : trunk.mapped()) watch(end, EPOLL_CTL_DEL);
  connections_ -= trunk.mapped().size();
  switchboard_.trunk_ended(node, has_failed);
}

// Closing would not end a watch while a new child of the agent has a copy of the socket.
bool Relay::watch(End& end, int operation) const {
  epoll_event event{.events = end.awaits_room ? EPOLLIN | EPOLLOUT : EPOLLIN,
                    .data = {.ptr = &end}};
  return epoll_ctl(epoll_.get(), operation, end.link->socket(), &event) == 0;
}

void Relay::run() {
  while (!is_stopping_) {
    const Instant now = Clock::now();
    switchboard_.tick(now);
    bool is_busy = read_trunks();
    is_busy |= read_ports(now);
    is_busy |= write_ports();
    write_trunks();
    for (const NodeId node : switchboard_.take_wanted_trunks()) want_trunk_(node);
    await_events(is_busy ? now : prepare_sleep(now));
  }
}

// Returns until when the thread may sleep.
Instant Relay::prepare_sleep(Instant now) {
  inbox_->answer_bells([](std::uint32_t) {});  // arm() finds whatever they have rung for
  Instant until = inbox_->prepare_sleep() ? never : now;
  for (auto& [rank, port] : ports_) {
    const Instant waits_until = switchboard_.port_waits_until(rank);
    if (waits_until > now || port.link->arm(!switchboard_.port_queue(rank).bytes().empty()) == 0)
      until = std::min(until, waits_until);
  }
  return until;
}

void Relay::await_events(Instant until) {
  using std::chrono::milliseconds;
  const auto left =
      std::chrono::ceil<milliseconds>(std::max(until - Clock::now(), Duration::zero()));
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(),
                               until == never ? -1 : static_cast<int>(left.count()));
  bool has_tasks = false;
  for (const epoll_event& event : std::span(events.data(), std::max(count, 0))) {
    if (event.data.ptr != nullptr) static_cast<End*>(event.data.ptr)->is_signalled = true;
    has_tasks |= event.data.ptr == nullptr;
  }
  if (!has_tasks) return;
  switchboard_.tick(Clock::now());
  run_tasks();
}

// A port that waits is read when its socket has a signal, or that signal would never end.
bool Relay::read_ports(Instant now) {
  bool any = false;
  for (auto next = ports_.begin(); next != ports_.end();) {
    const Rank rank = next->first;
    End& port = next++->second;
    if (!port.is_signalled && switchboard_.port_waits_until(rank) > now) continue;
    const ReadResult result = read_port(rank, port);
    any |= result != ReadResult::nothing;
    if (result == ReadResult::ended) end_port(rank);
  }
  return any;
}

ReadResult Relay::read_port(Rank rank, End& port) {
  const auto pass_on = [&](const Header& header, ByteView payload) {
    switchboard_.from_port(rank, header, payload);
  };
  return read_packets(*port.link, port.reader, std::exchange(port.is_signalled, false), pass_on);
}

// An error that TCP has found by waiting, unlike a reset, would meet a new trunk too.
bool Relay::read_trunks() {
  const auto pass_on = [this](const Header& header, ByteView payload) {
    switchboard_.from_trunk(header, payload);
  };
  bool any = false;
  for (auto next = trunks_.begin(); next != trunks_.end();) {
    auto& [node, trunk] = *next++;
    for (End& end : trunk) {
      if (!std::exchange(end.is_signalled, false)) continue;
      any = true;
      errno = 0;
      if (read_packets(*end.link, end.reader, true, pass_on) != ReadResult::ended) continue;
      end_trunk(node, errno != 0 && errno != ECONNRESET);
      break;
    }
  }
  return any;
}

bool Relay::write_ports() {
  bool any = false;
  for (auto& [rank, port] : ports_) {
    Switchboard::Queue& queue = switchboard_.port_queue(rank);
    const ByteView bytes = queue.bytes();
    const std::size_t written = bytes.empty() ? 0 : port.link->write({&bytes, 1});
    switchboard_.sent(queue, written);
    any |= written > 0;
  }
  return any;
}

void Relay::write_trunks() {
  for (auto& [node, trunk] : trunks_) {
    Switchboard::Queue& queue = switchboard_.trunk_queue(node);
    const ByteView bytes = queue.bytes();
    if (bytes.empty()) continue;
    End& end = trunk.front();
    const std::size_t written = end.link->write({&bytes, 1});
    switchboard_.sent(queue, written);
    const bool is_full = written < bytes.size();
    if (std::exchange(end.awaits_room, is_full) != is_full) watch(end, EPOLL_CTL_MOD);
  }
}

}  // namespace ferry::link
