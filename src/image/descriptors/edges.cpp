#include "image/descriptors/edges.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <map>
#include <set>

#include "image/borrow.h"
#include "image/descriptors/of_kind.h"
#include "image/descriptors/socket_state.h"
#include "image/proc.h"
#include "image/trace/calls.h"

namespace ferry::image {
namespace {

// The kernel adds EPOLLHUP to every watch, and removes it from a one-shot watch that has fired.
bool has_fired(const Epoll::Watch& watch) {
  return (watch.events & EPOLLHUP) == 0;
}

bool is_edge(const Epoll::Watch& watch) {
  return (watch.events & (EPOLLET | EPOLLONESHOT)) == EPOLLET;
}

bool is_level(const Epoll::Watch& watch) {
  return (watch.events & (EPOLLET | EPOLLONESHOT)) == 0;
}

std::uint32_t ready_events(const Fd& file, std::uint32_t events) {
  pollfd ready{file.get(), static_cast<short>(events)};
  return poll(&ready, 1, 0) > 0 ? ready.revents : 0;
}

bool is_ready(const Fd& file, std::uint32_t events) {
  return ready_events(file, events) != 0;
}

// The destination supplies another file, whose readiness is news.
bool is_replaced(const std::vector<Descriptor>& descriptors, int number) {
  const auto found = std::ranges::find(descriptors, number, &Descriptor::number);
  if (found == descriptors.end()) return true;
  if (const auto* duplicate = std::get_if<Duplicate>(&found->target))
    return is_replaced(descriptors, duplicate->original);
  return std::holds_alternative<Section>(found->target) ||
         std::holds_alternative<OpenExternalFd>(found->target);
}

enum class Edge : std::uint8_t { none, can_be_read, unknown };

// Timers and signals make events during a move. So does the capture of an eventfd before Linux 6.5.
Result<Edge> edge_of(int pidfd, const std::vector<Descriptor>& descriptors,
                     const Epoll::Watch& watch) {
  if (!has_fired(watch) && (!is_edge(watch) || is_replaced(descriptors, watch.number)))
    return Edge::none;
  const Fd file = FERRY_TRY(borrow(pidfd, watch.number));
  struct stat status{};
  fstat(file.get(), &status);
  const bool is_pipe = S_ISFIFO(status.st_mode);
  if (has_fired(watch)) {
    if (!is_pipe && !S_ISSOCK(status.st_mode)) return Edge::none;  // no other can hang up
    return is_ready(file, POLLIN | POLLOUT) ? Edge::can_be_read : Edge::unknown;
  }
  if (!is_ready(file, watch.events)) return Edge::none;
  const bool is_quiet =
      is_pipe || option_of(file.get(), SO_TYPE) == SOCK_STREAM ||
      !value_after(FERRY_TRY(read_own_fdinfo(file.get())), "eventfd-semaphore").empty();
  return is_quiet ? Edge::can_be_read : Edge::unknown;
}

// In the order of their queue.
using Events = std::vector<epoll_event>;

// The process asks, since a signalfd is ready only for the one whose signals wait.
Result<Events> take_events(Tracee& tracee, int number, const Epoll& epoll) {
  Events events(epoll.watches.size());
  Calls calls(tracee);
  const Address room = calls.place_bytes(std::as_bytes(std::span(events)));
  calls.add(fmt::format("read its epoll descriptor {}", number), SYS_epoll_wait, number, room,
            events.size(), 0);
  events.resize(FERRY_TRY(calls.run()));
  for (std::size_t i = 0; i < events.size(); ++i)
    events[i] = calls.fetch<epoll_event>(room + i * sizeof(epoll_event));
  return events;
}

std::vector<std::uint64_t> data_of(const Events& events) {
  std::vector<std::uint64_t> data;
  for (const epoll_event& event : events) data.push_back(std::uint64_t{event.data.u64});
  return data;
}

// Puts the watches that have the events first, in their order. An event names its watch only by its
// data, so among several with the same it is of one whose file has just those events.
Result<> sort_by_queue(int pidfd, std::vector<Epoll::Watch>& watches, const Events& queue) {
  std::multimap<std::uint64_t, std::size_t> unplaced;
  for (std::size_t i = 0; i < watches.size(); ++i) unplaced.emplace(watches[i].data, i);
  std::vector<Epoll::Watch> sorted;
  for (const epoll_event& event : queue) {
    auto [found, end] = unplaced.equal_range(std::uint64_t{event.data.u64});
    if (found == end) continue;
    for (; std::next(found) != end; ++found) {
      const Epoll::Watch& watch = watches[found->second];
      if (ready_events(FERRY_TRY(borrow(pidfd, watch.number)), watch.events) == event.events) break;
    }
    sorted.push_back(watches[unplaced.extract(found).mapped()]);
  }
  for (const auto& [data, index] : unplaced) sorted.push_back(watches[index]);
  watches = std::move(sorted);
  return {};
}

// The kernel then queues an event if the file is ready.
void set_watch(Calls& calls, int number, int operation, const Epoll::Watch& watch,
               std::uint32_t more = 0) {
  const epoll_event event{watch.events | more, {.u64 = watch.data}};
  calls.add(fmt::format("watch descriptor {}", watch.number), SYS_epoll_ctl, number, operation,
            watch.number, calls.place(event));
}

// In the order of the watches. The kernel has queued the events of level-triggered ones again, in
// the order in which they were taken. Only removing a watch takes its event from that place.
Result<> put_events_back(Tracee& tracee, int number, const Epoll& epoll, const Events& taken) {
  const std::vector<std::uint64_t> queue = data_of(taken);
  const std::set<std::uint64_t> pending(queue.begin(), queue.end());
  std::vector<Epoll::Watch> due;
  std::ranges::copy_if(epoll.watches, std::back_inserter(due), [&](const Epoll::Watch& watch) {
    return pending.contains(watch.data) && !watch.is_reported && !has_fired(watch);
  });
  if (std::ranges::all_of(due, is_level) &&
      std::ranges::equal(queue, due, {}, {}, &Epoll::Watch::data))
    return {};
  Calls calls(tracee);
  for (const Epoll::Watch& watch : due) {
    set_watch(calls, number, EPOLL_CTL_DEL, watch);
    set_watch(calls, number, EPOLL_CTL_ADD, watch);
  }
  FERRY_TRY(calls.run());
  return {};
}

bool has_edge_watch(const std::vector<Descriptor>& descriptors, int number) {
  return std::ranges::any_of(descriptors, [&](const Descriptor& descriptor) {
    const auto* epoll = std::get_if<Epoll>(&descriptor.target);
    return epoll != nullptr && std::ranges::any_of(epoll->watches, [&](const Epoll::Watch& watch) {
             return watch.number == number && is_edge(watch);
           });
  });
}

// Whether that can be done without adding one. An exclusive watch would lose its turn, an
// event names its watch only by its data, and to queue one is an edge of the epoll descriptor.
Result<bool> can_put_events_back(int pidfd, const std::vector<Descriptor>& descriptors,
                                 const Descriptor& epoll) {
  const auto& watches = std::get<Epoll>(epoll.target).watches;
  for (const Epoll::Watch& watch : watches) {
    if (!is_edge(watch)) continue;
    if ((watch.events & EPOLLEXCLUSIVE) != 0) return false;
    if (std::ranges::count(watches, watch.data, &Epoll::Watch::data) > 1 &&
        is_ready(FERRY_TRY(borrow(pidfd, watch.number)), watch.events))
      return false;
  }
  return !has_edge_watch(descriptors, epoll.number) ||
         !is_ready(FERRY_TRY(borrow(pidfd, epoll.number)), POLLIN);
}

// For an epoll descriptor whose queue ferry cannot read.
Result<> check_no_order(int pidfd, int number, const Epoll& epoll, const AcceptedLosses& accepted) {
  int ready = 0;
  for (const Epoll::Watch& watch : epoll.watches)
    ready +=
        !has_fired(watch) && is_ready(FERRY_TRY(borrow(pidfd, watch.number)), watch.events) ? 1 : 0;
  if (ready < 2) return {};
  return accepted.check(Loss::epoll_events,
                        "its epoll descriptor {} could report its events in another order after a "
                        "move",
                        number);
}

}  // namespace

Result<> check_watches(int pidfd, const std::vector<Descriptor>& descriptors,
                       const AcceptedLosses& accepted) {
  for (const Descriptor& descriptor : descriptors) {
    const auto* epoll = std::get_if<Epoll>(&descriptor.target);
    if (epoll == nullptr) continue;
    const bool can_put_back = FERRY_TRY(can_put_events_back(pidfd, descriptors, descriptor));
    for (const Epoll::Watch& watch : epoll->watches) {
      const Edge edge = FERRY_TRY(edge_of(pidfd, descriptors, watch));
      if (edge == Edge::none || (edge == Edge::can_be_read && can_put_back)) continue;
      FERRY_TRY(accepted.check(Loss::epoll_events,
                               "its epoll descriptor {} could report an event of descriptor {} "
                               "twice after a move",
                               descriptor.number, watch.number));
    }
    if (!can_put_back) FERRY_TRY(check_no_order(pidfd, descriptor.number, *epoll, accepted));
  }
  return {};
}

Result<> capture_edges(Tracee& frozen, int pidfd, std::vector<Descriptor>& descriptors) {
  for (Descriptor& descriptor : descriptors) {
    auto* const epoll = std::get_if<Epoll>(&descriptor.target);
    if (epoll == nullptr || !FERRY_TRY(can_put_events_back(pidfd, descriptors, descriptor)))
      continue;
    std::vector<Epoll::Watch*> ready;
    for (Epoll::Watch& watch : epoll->watches) {
      if (FERRY_TRY(edge_of(pidfd, descriptors, watch)) == Edge::can_be_read)
        ready.push_back(&watch);
    }
    if (ready.empty() && epoll->watches.size() < 2) continue;
    const Events pending = FERRY_TRY(take_events(frozen, descriptor.number, *epoll));
    const std::vector<std::uint64_t> data = data_of(pending);
    for (Epoll::Watch* watch : ready)
      watch->is_reported = has_fired(*watch) || std::ranges::count(data, watch->data) == 0;
    // The destination queues their events in this order.
    FERRY_TRY(sort_by_queue(pidfd, epoll->watches, pending));
    FERRY_TRY(put_events_back(frozen, descriptor.number, *epoll, pending));
  }
  return {};
}

Result<> restore_edges(Tracee& restore_target, const std::vector<Descriptor>& descriptors) {
  for (const Descriptor& descriptor : descriptors) {
    const auto* epoll = std::get_if<Epoll>(&descriptor.target);
    if (epoll == nullptr || (epoll->watches.size() < 2 &&
                             std::ranges::none_of(epoll->watches, &Epoll::Watch::is_reported)))
      continue;
    // Only firing disables a one-shot watch altogether.
    Calls calls(restore_target);
    for (const Epoll::Watch& watch : epoll->watches) {
      if (watch.is_reported && has_fired(watch))
        set_watch(calls, descriptor.number, EPOLL_CTL_MOD, watch, EPOLLIN | EPOLLOUT);
    }
    FERRY_TRY(calls.run());
    const auto taken = FERRY_TRY(take_events(restore_target, descriptor.number, *epoll));
    FERRY_TRY(put_events_back(restore_target, descriptor.number, *epoll, taken));
  }
  return {};
}

}  // namespace ferry::image
