// A closed gate, which is closed at the destination too before the rank runs there.

#include "image/gate/gate.h"

#include "base/codec.h"
#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"

namespace ferry::image {
namespace {

class GateSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Bytes> save(Streams, TreeImage&) override { return encode(rank().process.gate->places()); }
};

class GateDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    places_ = FERRY_TRY(decode<std::optional<GatePlaces>>(section));
    return {};
  }

  // The kernel has none of it until the threads are let go.
  Result<> verify() override { return {}; }

  Result<> activate(const LockNews&) override {
    const Process::State& process = *rank().process;
    if (places_)
      rank().tracer.run([&] { process.gate->close(*places_, process.identity->clocks); });
    return {};
  }

 private:
  std::optional<GatePlaces> places_;
};

}  // namespace

StatePart gate_part() {
  return make_part<GateSource, GateDestination>("gate");
}

}  // namespace ferry::image
