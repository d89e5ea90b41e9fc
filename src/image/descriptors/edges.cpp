#include "image/descriptors/edges.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <map>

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

bool is_ready(const Fd& file, std::uint32_t events) {
  pollfd ready{file.get(), static_cast<short>(events)};
  return poll(&ready, 1, 0) != 0;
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

// The place of each event in the queue, by its data.
using Events = std::map<std::uint64_t, int>;

Result<Events> take_events(int pidfd, int number, const Epoll& epoll) {
  const Fd events = FERRY_TRY(borrow(pidfd, number));
  std::vector<epoll_event> taken(epoll.watches.size());
  const int count = epoll_wait(events.get(), taken.data(), static_cast<int>(taken.size()), 0);
  if (count < 0) return fail_errno("cannot read its epoll descriptor {}", number);
  Events data;
  for (int i = 0; i < count; ++i) data.emplace(std::uint64_t{taken[i].data.u64}, i);
  return data;
}

// The kernel then queues an event if the file is ready.
void renew(Calls& calls, int number, const Epoll::Watch& watch, std::uint32_t more = 0) {
  const epoll_event event{watch.events | more, {.u64 = watch.data}};
  calls.add(fmt::format("watch descriptor {}", watch.number), SYS_epoll_ctl, number, EPOLL_CTL_MOD,
            watch.number, calls.place(event));
}

Result<> put_events_back(Tracee& tracee, int number, const Epoll& epoll, const Events& taken) {
  Calls calls(tracee);
  for (const Epoll::Watch& watch : epoll.watches) {
    if (taken.contains(watch.data) && !watch.is_reported && !has_fired(watch) && !is_level(watch))
      renew(calls, number, watch);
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

// Whether that can be done without adding one. The kernel does not renew an exclusive watch, an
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
    // The kernel queues the events of level-triggered watches again, in the same order.
    if (epoll->watches.empty() || (ready.empty() && !std::ranges::all_of(epoll->watches, is_level)))
      continue;
    const auto pending = FERRY_TRY(take_events(pidfd, descriptor.number, *epoll));
    for (Epoll::Watch* watch : ready)
      watch->is_reported = has_fired(*watch) || !pending.contains(watch->data);
    // The destination adds them in this order, and so queues their events in it.
    std::ranges::stable_sort(epoll->watches, {}, [&](const Epoll::Watch& watch) {
      return pending.contains(watch.data) ? pending.at(watch.data) : std::ssize(epoll->watches);
    });
    FERRY_TRY(put_events_back(frozen, descriptor.number, *epoll, pending));
  }
  return {};
}

Result<> restore_edges(Tracee& restore_target, const std::vector<Descriptor>& descriptors) {
  for (const Descriptor& descriptor : descriptors) {
    const auto* epoll = std::get_if<Epoll>(&descriptor.target);
    if (epoll == nullptr || std::ranges::none_of(epoll->watches, &Epoll::Watch::is_reported))
      continue;
    // Only firing disables a one-shot watch altogether.
    Calls calls(restore_target);
    for (const Epoll::Watch& watch : epoll->watches) {
      if (watch.is_reported && has_fired(watch))
        renew(calls, descriptor.number, watch, EPOLLIN | EPOLLOUT);
    }
    FERRY_TRY(calls.run());
    const Fd pidfd = FERRY_TRY(open_pidfd(restore_target.pid()));
    const auto taken = FERRY_TRY(take_events(pidfd.get(), descriptor.number, *epoll));
    FERRY_TRY(put_events_back(restore_target, descriptor.number, *epoll, taken));
  }
  return {};
}

}  // namespace ferry::image
