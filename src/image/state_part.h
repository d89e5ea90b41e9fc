// One kind of a rank's state, such as its memory, its files or a device. Status, dry runs and moves
// all go through the list in parts/list.cpp, and know no kind by name.
// docs/internals/state-parts.md says how to add one.
//
// A part has one object at each end of a move, which gets the calls in the order below. "Upward" is
// the order of the list, in which a rank is built. A call may block. It must use the tracer for any
// ptrace request, and at the source the tracer must touch no file system.
#pragma once

#include "image/claim.h"
#include "image/source/inspection.h"
#include "image/trace/smaps.h"
#include "image/transfer.h"

namespace ferry::image {

class LeavingRank;
class ArrivingRank;

struct Needs {
  Bytes section;                     // for DestinationPart::fit()
  std::uint64_t memory_bytes = 0;    // that the destination must book
  std::uint64_t bytes_for_disk = 0;  // of those: they are copied as pages, and then need no memory
};

class SourcePart {
 public:
  explicit SourcePart(LeavingRank& rank) : rank_(rank) {}
  SourcePart(const SourcePart&) = delete;
  SourcePart& operator=(const SourcePart&) = delete;
  virtual ~SourcePart() = default;

  // Upward, in every inspection, until a part claims the thing or refuses it with an error. What no
  // part claims is refused, unless it is of an ordinary kind. A part that takes one mapping of a
  // file must take them all, with a state that is equal for them and for no other file. The changed
  // pages of a private mapping travel all the same.
  virtual Result<Claim> claim_descriptor(const Inspection&, const TreeMember&, const FdInfo&) {
    return {};
  }
  virtual Result<Claim> claim_mapping(const Inspection&, const TreeMember&, const SmapsEntry&) {
    return {};
  }

  // Downward, in every inspection. An error names what cannot move. For a status this may run
  // beside a move, and so must change nothing outside the part and the Inspection.
  virtual Result<> inspect(Inspection&) { return {}; }

  // Likewise, once all parts have added to the Inspection.
  virtual Result<> check(const Inspection&) { return {}; }

  // Upward, after the inspection that begins a move.
  virtual Result<Needs> needs(const Inspection&) { return {}; }

  // Upward, while the rank runs, with any method, if the destination lacks some of its software.
  virtual Result<> send_first(Streams) { return {}; }

  // Downward, while the rank runs, unless the move has no time for it. See send_section().
  virtual Result<> send_ahead(Streams, PrecopyProgress&, Checkpointer::Tracking) { return {}; }

  // After each step that the freeze may follow, with the pids of the running processes.
  virtual void observe(std::span<const int>) {}

  // Upward, just before the threads stop. From here on an abort calls resume().
  virtual Result<> quiesce() { return {}; }

  // Upward, once they have stopped. False lets them run for a moment, and then asks again.
  virtual Result<bool> may_stop_here() { return true; }

  // Changes the stopped rank so that all its state shows. True asks for another inspection.
  virtual Result<bool> reveal(const Inspection&) { return false; }

  // Upward: reads the stopped rank. A dry run ends with this.
  virtual Result<> capture(const Inspection&) { return {}; }

  // Downward: the part's section of the image. A part that has added to the TreeImage takes that
  // out of `unsent`.
  virtual Result<Bytes> save(Streams, TreeImage& /*unsent*/) { return {}; }

  // Upward: what is too large for a section, or needs an answer.
  virtual Result<> send(Streams) { return {}; }

  // An error if what it has sent has changed since.
  virtual Result<> confirm() { return {}; }

  // Downward, after an abort at any point, with the threads running. It may come more than once.
  virtual void resume() {}

  // From any thread, while another call hangs: lets the rank go on, if the part holds it back.
  virtual void abandon() {}

  // After the commit. True if it has given up something that DestinationPart::activate() waits for.
  // `await_sharing` returns when the destination's share() has.
  virtual bool retire(const std::function<void()>& /*await_sharing*/) { return false; }

 protected:
  LeavingRank& rank() const { return rank_; }

 private:
  LeavingRank& rank_;
};

// Before activate() a part may have no effect that discard() or its destructor cannot undo.
class DestinationPart {
 public:
  explicit DestinationPart(ArrivingRank& rank) : rank_(rank) {}
  DestinationPart(const DestinationPart&) = delete;
  DestinationPart& operator=(const DestinationPart&) = delete;
  virtual ~DestinationPart() = default;

  // Upward, while the rank runs at its source: checks this host against the Needs, and books.
  virtual Result<> fit(ByteView) { return {}; }

  // These two are called on the thread that makes the calls from here to seal().
  virtual void begin_receiving() {}
  virtual void end_receiving(Result<>& /*outcome*/) {}

  virtual Result<> receive_ahead(ByteView, Streams) {
    return fail("the source has sent state ahead that nobody expects");
  }

  // Upward, each: reads what save() has returned, and then what send() sends.
  virtual Result<> load(ByteView) { return {}; }
  virtual Result<> receive(Streams) { return {}; }

  // Opens, in the host, the file for a descriptor or a mapping that the source's part has taken
  // with that state. `flags` are as for open(). The mappings of one file need the same file each
  // time. It is called on the tracer's thread, after this part's receive().
  virtual Result<Fd> open(ByteView /*state*/, int /*flags*/) {
    return fail("the image has a file that no part can open");
  }

  // Upward, once the processes exist and have their memory.
  virtual Result<> restore() { return {}; }

  // Upward, once all parts are restored: compares what has been built with what was captured.
  virtual Result<> verify() = 0;

  // Downward: sets, and compares, what would have hindered the earlier steps, such as modes.
  virtual Result<> seal() { return {}; }

  // Downward, when the commit has been granted. A failure still aborts the move.
  virtual Result<> publish() { return {}; }

  // After the commit, for what the two copies of a rank must hand over. See SourcePart::retire().
  virtual bool waits_for_source() const { return false; }
  virtual Result<> share(const LockNews&) { return {}; }

  // Upward, just before the threads run. Whatever can fail belongs in an earlier step.
  virtual Result<> activate(const LockNews&) { return {}; }

  // One of these ends the move: this host's state is now the only copy, or must leave no trace.
  virtual void keep() {}
  virtual void discard() {}  // downward, before the processes are killed

 protected:
  ArrivingRank& rank() const { return rank_; }

 private:
  ArrivingRank& rank_;
};

struct StatePart {
  std::string_view name;  // of its sections
  std::unique_ptr<SourcePart> (*at_source)(LeavingRank&);
  std::unique_ptr<DestinationPart> (*at_destination)(ArrivingRank&);
};

template <class Source, class Destination>
StatePart make_part(std::string_view name) {
  return {name,
          [](LeavingRank& rank) -> std::unique_ptr<SourcePart> {
            return std::make_unique<Source>(rank);
          },
          [](ArrivingRank& rank) -> std::unique_ptr<DestinationPart> {
            return std::make_unique<Destination>(rank);
          }};
}

// Only a test changes the list, while nothing moves.
std::vector<StatePart>& state_parts();

}  // namespace ferry::image
