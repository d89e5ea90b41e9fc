// A rank's mappings of the memory that it shares with its group. GroupMemoryDeparture sends the
// contents, once for all the ranks of a transfer.
#include "image/arriving_rank.h"
#include "image/group_memory/arrival.h"
#include "image/group_memory/departure.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

using States = std::vector<GroupMemoryState>;

class GroupMemorySource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  // The service thread has one open for a moment, and never once the rank has flushed.
  Result<Claim> claim_descriptor(const Inspection&, const TreeMember&,
                                 const FdInfo& seen) override {
    return group_memory_id_in(seen.name) ? Claim::leave_out() : Claim();
  }

  // A running main process may have freed the window just now. A child that has outlasted the
  // window has ordinary shared memory.
  Result<Claim> claim_mapping(const Inspection& found, const TreeMember& member,
                              const SmapsEntry& entry) override {
    const std::optional<GroupMemoryId> id = group_memory_id_in(entry.name);
    if (!id) return {};
    const bool is_held = rank().process.group_memory->find(*id) != nullptr;
    return is_held || (member.is_main && !found.is_frozen()) ? Claim::take(encode(*id)) : Claim();
  }

  Result<Needs> needs(const Inspection&) override {
    return Needs{.memory_bytes = rank().process.group_memory->size().share_bytes};
  }

  Result<> send_ahead(Streams streams, PrecopyProgress& progress, Checkpointer::Tracking) override {
    for (const GroupMemoryPtr& memory : rank().process.group_memory->list())
      FERRY_TRY(rank().group_memory->send_ahead(*memory, streams, progress));
    return {};
  }

  Result<Bytes> save(Streams, TreeImage&) override {
    States states;
    for (const GroupMemoryPtr& memory : rank().process.group_memory->list()) {
      states.push_back(rank().group_memory->describe_frozen(*memory));
      if (states.back().pass) carried_.push_back(memory);
    }
    return encode(states);
  }

  Result<> send(Streams streams) override {
    for (const GroupMemoryPtr& memory : std::exchange(carried_, {}))
      FERRY_TRY(rank().group_memory->send_rest(*memory, streams));
    return {};
  }

 private:
  std::vector<GroupMemoryPtr> carried_;
};

// A rank is rebuilt on the new memory while another may still be filling it.
class GroupMemoryDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;
  using enum GroupMemoryArrival::Pass;

  Result<> receive_ahead(ByteView section, Streams streams) override {
    const auto state = FERRY_TRY(decode<GroupMemoryState>(section));
    FERRY_TRY(join(state));
    return arrivals_.at(state.id)->receive(state, ahead, streams, rank().host.free_memory);
  }

  Result<> load(ByteView section) override {
    held_ = FERRY_TRY(decode<States>(section));
    for (const GroupMemoryState& state : held_) {
      FERRY_TRY(join(state));
      rank().process->group_memory->add(arrivals_.at(state.id)->memory());
    }
    return {};
  }

  Result<> receive(Streams streams) override {
    for (const GroupMemoryState& state : held_) {
      if (state.pass)
        FERRY_TRY(arrivals_.at(state.id)->receive(state, last, streams, rank().host.free_memory));
    }
    return {};
  }

  Result<Fd> open(ByteView state, int) override {
    return rank().process->group_memory->open(FERRY_TRY(decode<GroupMemoryId>(state)));
  }

  // Each block was compared with its digest when it came, and the part for memory compares
  // mappings.
  Result<> verify() override { return {}; }

  Result<> publish() override {
    for (const GroupMemoryState& state : held_) {
      if (!arrivals_.at(state.id)->is_complete())
        return fail_transient("its shared window has not arrived");
    }
    return {};
  }

 private:
  Result<> join(const GroupMemoryState& state) {
    arrivals_[state.id] = FERRY_TRY(GroupMemoryArrival::find_or_add(state));
    return {};
  }

  States held_;
  std::map<GroupMemoryId, std::shared_ptr<GroupMemoryArrival>> arrivals_;
};

}  // namespace

StatePart group_memory_part() {
  return make_part<GroupMemorySource, GroupMemoryDestination>(group_memory_part_name);
}

}  // namespace ferry::image
