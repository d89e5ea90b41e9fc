// A rank's memory at its destination. memory_source.h has the other end.

#include "image/arriving_rank.h"
#include "image/destination/twin_host.h"
#include "image/memory/near_memory.h"
#include "image/memory/page_stream.h"
#include "image/memory/poisoned_pages.h"
#include "image/memory/sparse_blocks.h"
#include "image/numa/spare_cpus.h"
#include "image/parts/each_process.h"
#include "image/parts/list.h"
#include "image/parts/memory_source.h"
#include "image/replay/twin_filter.h"

namespace ferry::image {
namespace {

class MemoryDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView section) override {
    const auto needs = FERRY_TRY(decode<MemoryNeeds>(section));
    rank().node_map = NodeMap(needs.topology, read_topology(rank().process->cpus));
    return check_protections(needs.protections, rank().process->accepted);
  }

  void begin_receiving() override { near_.emplace(rank().process->cpus, rank().node_map); }

  // A twin may have caused a failure, so the move is worth another attempt here without one.
  void end_receiving(Result<>& outcome) override {
    if (!outcome && has_had_twin_) outcome.error().transient = true;
    near_.reset();
    twin_.reset();
  }

  Result<> receive_ahead(ByteView section, Streams streams) override {
    auto stage = FERRY_TRY(decode<MemoryStage>(section));
    return std::visit([&](auto& next) { return this->take(next, streams); }, stage);
  }

  Result<> load(ByteView section) override {
    if (twin_) return fail("the source has sent the image while the twin runs");
    return load_each(section, rank().image, layout_of);
  }

  Result<> receive(Streams streams) override {
    TargetTree& tree = rank().tree;
    const auto make_room = [&](RestoreTarget& target, const Image& each) -> Result<> {
      if (const auto program = each.mm_fields.executable; program && tree.must_execute_programs()) {
        FERRY_TRY(
            tree.execute_program(*std::ranges::find(rank().image.nodes, each.pid, &TreeNode::pid),
                                 FERRY_TRY(rank().files->open(*program, O_RDONLY))));
      }
      FERRY_TRY(
          raise_limits(target.tracee().pid(), each.attributes.limits, rank().process->accepted));
      return target.make_room(each, *rank().files, tree.open_files());
    };
    FERRY_TRY(rank().for_each(make_room));
    for (const Image& each : rank().image.processes) {
      FERRY_TRY(receive_blocks(*streams.front(), tree.process(each)));
      FERRY_TRY(fill(tree.process(each), streams));
      poisoned_[each.pid] = FERRY_TRY(receive_message<Ranges>(*streams.front()));
    }
    return drop_given_up_pages(*streams.front());
  }

  Result<> restore() override {
    return rank().for_each([this](RestoreTarget& target, const Image& each) {
      return target.finish_address_space(each, *rank().files);
    });
  }

  // Poisoning may split a mapping, so it follows the comparison.
  Result<> verify() override {
    return rank().for_each([this](RestoreTarget& target, const Image& each) -> Result<> {
      FERRY_TRY(target.compare_memory(each));
      return poison_pages(target.tracee(), each.resources.layout, poisoned_[each.pid],
                          rank().process->warnings);
    });
  }

 private:
  Result<> receive_blocks(Stream& stream, RestoreTarget& target) {
    Blocks blocks = FERRY_TRY(receive_message<Blocks>(stream));
    dense_blocks_ = std::move(blocks.dense);
    if (blocks.sparse.empty()) return {};
    return rank().tracer.run([&] { return target.keep_pages_small(blocks.sparse); });
  }

  Result<> fill(RestoreTarget& target, Streams streams, bool on_spare_cpus = false) {
    Tracee& tracee = target.tracee();
    const HugePageArea area =
        FERRY_TRY(rank().tracer.run([&] { return HugePageArea::map(tracee, dense_blocks_); }));
    std::optional<OnCpus> placed;
    if (on_spare_cpus) placed.emplace(cpus_unused_by_guests());
    FERRY_TRY(receive_pages(target.memory(), *near_, streams, area));
    if (area.is_empty()) return {};
    return rank().tracer.run([&] { return area.move_into_place(tracee); });
  }

  // The program may be among the local files, whose first pass is over.
  Result<> execute_ahead() {
    if (!rank().tree.must_execute_programs()) return {};
    if (rank().mount_local_copy) FERRY_TRY(rank().mount_local_copy());
    return rank().tracer.run([&] { return rank().tree.execute_main_program(); });
  }

  Result<> take(Layout& early, Streams streams) {
    FERRY_TRY(execute_ahead());
    FERRY_TRY(rank().tracer.run(
        [&] { return rank().tree.main().make_early_room(std::move(early), *rank().files); }));
    return receive_blocks(*streams.front(), rank().tree.main());
  }

  Result<> take(PrecopyRound round, Streams streams) {
    FERRY_TRY(fill(rank().tree.main(), streams, round.is_chase));
    return send_message(*streams.front(), true);
  }

  Result<> take(ReplayRequest& request, Streams streams) {
    exactly_tracked_ = std::move(request.exactly_tracked);
    const Result<> supported = check_twin_filter_support();
    return send_message(*streams.front(), supported ? std::string() : supported.error().message);
  }

  Result<> take(Snapshot& snapshot, Streams streams) {
    if (std::exchange(has_had_twin_, true)) return fail("the source has sent a second snapshot");
    if (rank().mount_local_copy) FERRY_TRY(rank().mount_local_copy());
    FERRY_TRY(execute_ahead());
    Stream& stream = *streams.front();
    const int parts = snapshot.has_two_parts ? 2 : 1;
    FERRY_TRY(twin_
                  .emplace(*rank().process, rank().tree.main(), rank().tracer, std::move(snapshot),
                           rank().host.free_memory)
                  .make_room());
    for (int part = 0; part < parts; ++part) {
      FERRY_TRY(receive_blocks(stream, rank().tree.main()));
      FERRY_TRY(fill(rank().tree.main(), streams));
    }
    FERRY_TRY(drop_given_up_pages(stream));
    return send_message(stream, FERRY_TRY(twin_->start(exactly_tracked_)));
  }

  Result<> take(const LogChunk& chunk, Streams streams) {
    if (!twin_) return fail("the source has sent a log without a snapshot");
    return send_message(*streams.front(), FERRY_TRY(twin_->receive(*streams.front(), chunk)));
  }

  Result<> take(const DigestRequest& request, Streams streams) {
    if (!twin_) return fail("the source has asked for digests without a snapshot");
    const Prediction prediction = FERRY_TRY(twin_->finish(request));
    twin_.reset();
    return send_message(*streams.front(), prediction);
  }

  Result<> drop_given_up_pages(Stream& stream) {
    const auto given_up = FERRY_TRY(receive_message<Ranges>(stream));
    if (given_up.empty()) return {};
    return rank().tracer.run([&] { return rank().tree.main().drop_pages(given_up); });
  }

  std::optional<NearMemory> near_;  // while receiving
  std::optional<TwinHost> twin_;    // from the snapshot until the digests
  Ranges dense_blocks_;             // of the pages that come next
  bool has_had_twin_ = false;
  std::map<std::int32_t, Ranges> poisoned_;  // by pid
  Ranges exactly_tracked_;                   // as the replay's request has them
};

}  // namespace

StatePart memory_part() {
  return make_part<MemorySource, MemoryDestination>(memory_part_name);
}

}  // namespace ferry::image
