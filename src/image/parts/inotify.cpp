// inotify descriptors. No call puts an event into a queue, so a rank moves only with empty queues.
// The source watches from the stop until the destination does, and a change in between aborts the
// move, which leaves its event with the rank.
#include <fcntl.h>

#include <map>

#include "image/arriving_rank.h"
#include "image/borrow.h"
#include "image/descriptors/of_kind.h"
#include "image/descriptors/socket_state.h"
#include "image/inotify/watches.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"
#include "image/parts/passing_state.h"

namespace ferry::image {
namespace {

constexpr std::string_view inotify_part_name = "inotify";
constexpr std::string_view link_name = "anon_inode:inotify";

using QueueId = std::pair<std::int32_t, std::int32_t>;  // the source's pid, and the descriptor

struct Queue {
  QueueId id;
  FileWatches watches;
};

class InotifySource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember&,
                                 const FdInfo& seen) override {
    if (seen.name != link_name) return {};
    const QueueId id{seen.pid, seen.number};
    const bool has_events =
        is_stopped(found) ? !empty_.contains(id)
                          : unread_bytes(FERRY_TRY(borrow(seen.pidfd, seen.number)).get()) > 0 &&
                                lasting_.has_lasted(found, seen.link);
    if (has_events)
      return fail_transient("it has yet to read the events of its inotify descriptor {}",
                            seen.number);
    return Claim::take(encode(id));
  }

  Result<> inspect(Inspection& found) override {
    lasting_.end_look(found);
    return {};
  }

  // The queues are judged here, because ferry's own reading of files soon adds to them.
  Result<bool> may_stop_here() override {
    empty_.clear();
    const auto queues = borrow_all(rank().freezer.tree().host_pids(), link_name);
    const auto has_events = [](const BorrowedDescriptor& one) {
      return unread_bytes(one.file.get()) > 0;
    };
    if (!events_.may_stop(std::ranges::any_of(queues, has_events))) return false;
    for (const BorrowedDescriptor& queue : queues) {
      if (has_events(queue)) continue;
      FileWatches watches = parse_watches(FERRY_TRY(read_own_fdinfo(queue.file.get())));
      const bool has_searched = FERRY_TRY(fill_in_paths(queue.pid, watches));
      Fd changes = FERRY_TRY(watch_for_changes(queue.pid, watches));
      if (!has_events(queue)) {
        empty_[{queue.pid, queue.number}] = {std::move(watches), std::move(changes)};
      } else if (has_searched && !std::exchange(has_run_after_search_, true)) {
        return false;  // the search may have opened a watched directory
      }
    }
    return true;
  }

  Result<Bytes> save(Streams, TreeImage&) override {
    std::vector<Queue> queues;
    for (const Descriptor& descriptor : all_descriptors(*rank().image)) {
      const auto* claim = std::get_if<Section>(&descriptor.target);
      if (claim == nullptr || claim->part != inotify_part_name) continue;
      const auto id = FERRY_TRY(decode<QueueId>(claim->bytes));
      queues.push_back({id, empty_.at(id).watches});
    }
    return encode(queues);
  }

  Result<> send(Streams streams) override {
    if (!empty_.empty()) FERRY_TRY(receive_message<bool>(*streams.front()));
    return {};
  }

  Result<> confirm() override {
    for (const auto& [id, queue] : empty_) {
      if (unread_bytes(queue.changes.get()) > 0)
        return fail_transient("a file that it watches with inotify has changed during the move");
    }
    return {};
  }

  void resume() override { empty_.clear(); }

 private:
  struct EmptyQueue {
    FileWatches watches;
    Fd changes;  // ferry's own watches of the same files
  };

  Result<bool> fill_in_paths(int pid, FileWatches& watches) {
    const bool has_searched = FERRY_TRY(find_watched_paths(pid, paths_, watches));
    for (const FileWatch& watch : watches) paths_.insert(watch.path);
    return has_searched;
  }

  std::map<QueueId, EmptyQueue> empty_;
  std::set<std::string> paths_;  // from earlier stops
  bool has_run_after_search_ = false;
  PassingState events_;
  LastingStates lasting_;
};

class InotifyDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    queues_ = FERRY_TRY(decode<std::vector<Queue>>(section));
    return {};
  }

  Result<> receive(Streams streams) override {
    if (queues_.empty()) return {};
    for (const auto& [id, watches] : queues_)
      made_[id] = FERRY_TRY(watch_for_changes(rank().process->kept->pid(), watches));
    return send_message(*streams.front(), true);
  }

  Result<Fd> open(ByteView state, int) override {
    return Fd(fcntl(made_.at(FERRY_TRY(decode<QueueId>(state))).get(), F_DUPFD_CLOEXEC, 0));
  }

  // Each watch's number was compared when it was made.
  Result<> verify() override { return {}; }

  Result<> publish() override {
    for (const auto& [id, watches] : queues_)
      FERRY_TRY(watch_for_all(made_.at(id).get(), rank().process->main_host_pid, watches));
    return {};
  }

  void keep() override { made_.clear(); }

 private:
  std::vector<Queue> queues_;
  std::map<QueueId, Fd> made_;
};

}  // namespace

StatePart inotify_part() {
  return make_part<InotifySource, InotifyDestination>(inotify_part_name);
}

}  // namespace ferry::image
