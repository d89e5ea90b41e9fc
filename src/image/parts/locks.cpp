// A rank's file locks. Their terms travel with their descriptors.
#include "image/descriptors/locks.h"

#include <ranges>

#include "base/timeouts/image.h"
#include "image/arriving_rank.h"
#include "image/descriptors/lock_gap.h"
#include "image/files/notes.h"
#include "image/leaving_rank.h"
#include "image/lent_memfd.h"
#include "image/parts/java_counters.h"
#include "image/parts/list.h"
#include "image/source/listing_watch.h"

namespace ferry::image {
namespace {

// Even a lock that seems to be lasting gets a few chances to be released. A lock that is still held
// at the timeout counts as lasting.
constexpr int stops_for_lasting_locks = 4;
constexpr int stops_for_passing_locks = 48;

// Leaves out programs and the system's own data, such as locales, which nearly every process maps.
std::vector<File> mapped_data_files(const Layout& layout, const FileList& list) {
  std::map<FileIndex, File> found;
  for (const Mapping& mapping : layout.mappings) {
    if (!mapping.file) continue;
    const File& file = list.files.at(*mapping.file);
    const bool can_be_opened =
        !travels_as_pages(file) && file.kind != FileKind::claimed && file.path != lent_memfd_path;
    if (holds_java_counters(mapping, file)) continue;
    if (can_be_opened && !file.executed && !file.path.starts_with("/usr/"))
      found.emplace(*mapping.file, file);
  }
  const auto files = std::views::values(found);
  return {files.begin(), files.end()};
}

bool is_ferrys_own(const File& file) {
  return file.kind == FileKind::scratch && !is_within(file.path, scratch_mount);
}

class LocksSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  // Reading the node's list of locks delays every lock call, so a status spares most ranks that.
  Result<> check(const Inspection& found) override {
    if (found.purpose == Purpose::glance || found.purpose == Purpose::forecast) return {};
    std::vector<Descriptor> locking;
    for (const InspectedProcess& each : found.processes) {
      std::ranges::copy_if(each.resources.descriptors, std::back_inserter(locking),
                           [](const Descriptor& one) { return !one.locks.empty(); });
    }
    for (const auto& [member, resources] : found.processes) {
      std::vector<File> mapped = mapped_data_files(resources.layout, found.files);
      if (found.is_for_status()) std::erase_if(mapped, is_ferrys_own);
      FERRY_TRY(member.explain(check_no_lock_through_mapping(member.host_pid, mapped, locking)));
    }
    return found.is_for_status() ? Result<>() : check_outsiders(found);
  }

  void observe(std::span<const int> pids) override {
    watch_.observe(pids);
    has_lasting_locks_ = watch_.locking_of(pids) == Locking::lasting;
  }

  Result<> quiesce() override {
    stops_ = has_lasting_locks_ ? give_chances_while_running() : 0;
    first_stop_ = Clock::now();
    is_contended_ = rank().process.has_lock_waiter.exchange(false);
    return {};
  }

  // Outside any critical section, and holding no lock that another process wants.
  Result<bool> may_stop_here() override {
    const std::vector<int> pids = rank().freezer.tree().host_pids();
    const Locking locking = watch_.locking_of(pids);
    if (locking == Locking::none) return true;
    ++stops_;
    const bool lasting = locking == Locking::lasting && stops_ >= stops_for_lasting_locks;
    const Duration waited = Clock::now() - first_stop_;
    const bool last_stop = waited > timeouts::contended_lock_release;
    const bool overdue = waited > timeouts::lock_release && stops_ >= stops_for_passing_locks;
    if (!(is_contended_ ? last_stop : lasting || overdue)) return false;
    is_contended_ = FERRY_TRY(has_contended_lock(pids));
    if (is_contended_ && last_stop)
      return fail_transient("it holds a file lock that another process waits for");
    return !is_contended_;
  }

  bool retire(const std::function<void()>& await_sharing) override {
    Freezer& freezer = rank().freezer;
    const auto run = [&](bool (FrozenTree::*step)(const TreeImage&)) {
      return freezer.trace([&]() -> Result<bool> { return (freezer.tree().*step)(*rank().image); })
          .value_or(false);
    };
    if (run(&FrozenTree::downgrade_visible_locks)) await_sharing();
    return run(&FrozenTree::release_visible_locks);
  }

 private:
  // The lock on a file that travels is taken on the copy, and so is never free.
  Result<> check_outsiders(const Inspection& found) const {
    const auto& local_files = rank().local_files;
    for (const auto& [member, resources] : found.processes) {
      for (const Descriptor& each : resources.descriptors) {
        if (each.locks.empty() || (local_files && local_files->carries(each.locks.front().path)))
          continue;
        FERRY_TRY(member.explain(
            check_no_outsider_at_gap(member.host_pid, each, *found.host, found.accepted)));
      }
    }
    return {};
  }

  // A look costs far less than a stop. Returns their number, if all have found only lasting locks.
  int give_chances_while_running() const {
    const std::vector<int> pids = rank().host_pids();
    const Instant deadline = Clock::now() + timeouts::lock_stop_pause_max;
    int looks = 0;
    while (looks < stops_for_lasting_locks - 1) {
      if (watch_.locking_of(pids) != Locking::lasting) return 0;
      for (const int pid : pids) let_run(pid, deadline);
      if (Clock::now() >= deadline) break;
      ++looks;
    }
    return looks;
  }

  LockWatch watch_;
  bool has_lasting_locks_ = false;
  Instant first_stop_;
  int stops_ = 0;
  bool is_contended_ = false;
};

class LocksDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  // This follows the last close in the processes, which would drop POSIX locks.
  Result<> restore() override { return rank().for_each(&RestoreTarget::take_available_locks); }

  // The kernel grants a lock on exactly its terms, or the call fails.
  Result<> verify() override { return {}; }

  bool waits_for_source() const override {
    return std::ranges::any_of(rank().image.processes, [this](const Image& each) {
      return rank().tree.process(each).needs_source_locks();
    });
  }

  Result<> share(const LockNews& news) override {
    return rank().for_each([&](RestoreTarget& target, const Image&) {
      target.share_remaining_locks(news);
      return Result<>();
    });
  }

  // The source's copy has given up its locks, so it cannot run on after a failure here.
  Result<> activate(const LockNews& news) override {
    Result<> locked = rank().for_each([&](RestoreTarget& target, const Image&) -> Result<> {
      std::string warning = FERRY_TRY(target.take_remaining_locks(news));
      if (!warning.empty()) rank().process->warnings.insert(std::move(warning));
      return {};
    });
    if (!locked) rank().may_have_run = true;
    return locked;
  }
};

}  // namespace

StatePart locks_part() {
  return make_part<LocksSource, LocksDestination>("locks");
}

}  // namespace ferry::image
