// Captures and restores eventfd, timerfd, signalfd and epoll descriptors.
#pragma once

#include "image/descriptors/descriptor.h"

namespace ferry::image {

Result<Target> capture_event_source(const FdInfo& seen, bool frozen);

// Whether one of these descriptors has an edge-triggered watch of the socket with that inode.
bool has_edge_watch(const std::vector<FdInfo>& all, std::uint64_t inode);

// An error if a watch has outlasted the descriptor through which it was added.
Result<> check_watched_files(int pid, int number, const Epoll& epoll);

Result<Fd> make_event_source(const EventCounter& counter);
Result<Fd> make_event_source(const EventTimer& captured, Duration elapsed);
Result<Fd> make_event_source(const SignalReader& reader);
Result<Fd> make_event_source(const Epoll& epoll);

// A watch belongs to a descriptor's number, so the process itself must add it. A newly added watch
// reports all events that its file has ready, which edges.h corrects.
void restore_watches(Calls& calls, int number, const Epoll& epoll);

}  // namespace ferry::image
