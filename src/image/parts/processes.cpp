// A rank's tree of processes, and what each has as a whole: signals, timers, limits and CPU times.

#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

class ProcessesSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<> inspect(Inspection& found) override {
    FERRY_TRY(check_shape(found.members));
    const bool is_brief = found.purpose == Purpose::glance || found.purpose == Purpose::forecast;
    return is_brief ? Result<>() : check_separate(found.members);
  }

  // Threads are read here too, since their pending signals must be read together with the timers.
  Result<> capture(const Inspection& found) override {
    return rank().freezer.trace(
        [&] { return rank().freezer.tree().capture(found, *rank().image); });
  }

  Result<Bytes> save(Streams, TreeImage& unsent) override {
    unsent.files = {};
    return encode(unsent);
  }
};

class ProcessesDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    auto image = FERRY_TRY(decode<TreeImage>(section));
    image.files = std::move(rank().image.files);
    rank().image = std::move(image);
    return {};
  }

  // The processes must exist before their pages come.
  Result<> receive(Streams) override {
    return rank().tracer.run([this] { return rank().tree.complete(rank().image); });
  }

  Result<> verify() override { return rank().tree.compare(rank().image.nodes); }
};

}  // namespace

StatePart processes_part() {
  return make_part<ProcessesSource, ProcessesDestination>("processes");
}

}  // namespace ferry::image
