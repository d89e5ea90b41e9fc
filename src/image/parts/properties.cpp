// What ties a process or a thread to its host: credentials, namespaces, mounts, keys and IPC
// objects.

#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/each_process.h"
#include "image/parts/list.h"
#include "image/proc.h"
#include "image/properties/compare.h"
#include "image/source/ipc_objects.h"

namespace ferry::image {
namespace {

class PropertiesSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  // Only an admin changes the keeper's properties, so a glance reads them only after a refusal.
  Result<> inspect(Inspection& found) override {
    if (!std::exchange(has_passed_, false) || found.purpose != Purpose::glance)
      inherited_ = FERRY_TRY(read_inherited_properties(keeper_pid()));
    FERRY_TRY(found.for_each(
        [&](const InspectedProcess& each) { return check_process(found, each.member.host_pid); }));
    has_passed_ = true;
    for (const NeighbourRank& neighbour : found.host->ranks_with_ipc_notes()) {
      if (neighbour.pid != keeper_pid() && found.purpose != Purpose::glance)
        FERRY_TRY(check_no_ipc_objects(neighbour, found.accepted));
    }
    found.note(std::to_string(found.host->ranks_with_ipc_notes().size()));
    if (found.purpose != Purpose::status) return {};
    return check_keys_unchanged(rank().process.first_keys, found.accepted);
  }

  // A stop signal may show during any call that the earlier parts have had a process make. Whoever
  // has paused the main process is outside the rank, and will continue this copy.
  Result<> capture(const Inspection& found) override {
    FERRY_TRY(rank().for_each_frozen(
        found, [](Frozen& frozen, const InspectedProcess& each, Image&) -> Result<> {
          if (!frozen.tracee().has_stop_signal() || each.member.is_main) return {};
          return fail_transient("a signal has stopped it");
        }));
    rank().image->ipc = find_usable_ipc();
    return check_keys_unchanged(rank().process.first_keys, found.accepted);
  }

  Result<Bytes> save(Streams, TreeImage& unsent) override {
    return save_each(unsent, &Image::inherited);
  }

 private:
  int keeper_pid() const { return rank().process.kept->keeper_pid(); }

  Result<> check_process(Inspection& found, int pid) const {
    const std::string status = FERRY_TRY(read_proc(pid, "status"));
    if (value_after(status, "State").starts_with('Z')) return fail("its main thread has ended");
    found.note(value_after(status, "Threads"));
    const Properties properties = FERRY_TRY(read_properties(pid, pid, keeper_pid()));
    FERRY_TRY(check_restorable({properties, inherited_}, found.accepted));
    FERRY_TRY(check_no_own_mounts(pid, rank().process.first_mounts, found.accepted));
    if (found.purpose == Purpose::status || found.purpose == Purpose::forecast)
      FERRY_TRY(check_other_threads(pid, found.accepted));
    return check_no_ipc_objects(pid, found.accepted);
  }

  // A move checks them again when it captures them. A thread that is ending has lost its
  // namespaces.
  Result<> check_other_threads(int pid, const AcceptedLosses& accepted) const {
    for (const int thread : FERRY_TRY(list_threads(pid))) {
      if (thread == pid) continue;
      const Result<Properties> properties = read_properties(thread, pid, keeper_pid());
      if (properties && read_link(proc_path(thread, "exe")))
        FERRY_TRY(check_restorable({*properties, inherited_}, accepted));
    }
    return {};
  }

  Properties inherited_;
  bool has_passed_ = false;
};

class PropertiesDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    return load_each(section, rank().image, &Image::inherited);
  }

  // Some properties would hinder the other parts' comparisons, so seal() both sets and compares
  // them.
  Result<> verify() override { return {}; }
  Result<> seal() override { return rank().for_each(&RestoreTarget::make_ready); }
};

}  // namespace

StatePart properties_part() {
  return make_part<PropertiesSource, PropertiesDestination>("properties");
}

}  // namespace ferry::image
