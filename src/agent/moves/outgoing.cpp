#include "agent/moves/outgoing.h"

#include "base/log.h"
#include "base/overloaded.h"
#include "net/bulk_stream.h"

namespace ferry::agent {

using move::Remedy;

constexpr Duration stream_dial_timeout = 10s;
constexpr Duration progress_check_interval = 200ms;
constexpr Duration loss_patience = 8s;  // far longer than a silent pulse is borne
constexpr Duration explanation_patience = 200ms;

// The root hears of a move from its destination. Deeper in the tree than this, news of the free
// slot waits for a heartbeat, so that a move costs no more messages in a large job.
constexpr std::size_t prompt_report_hops_max = 2;

namespace {

std::set<NodeId> destinations_from(const Site& site) {
  std::set<NodeId> nodes;
  for (const auto& [rank, outgoing] : site.leaving) nodes.insert(outgoing->report().destination);
  return nodes;
}

}  // namespace

Outgoing::Outgoing(Site& site, Source::Plan plan, AcceptedLosses accepted, fence::Roster roster)
    : Driver(site.context.loop, Source(std::move(plan), site.timing, Clock::now())),
      site_(site),
      file_check_(site, machine().plan(), std::move(roster), accepted),
      copy_timer_(site.context.loop),
      worker_(site.context.loop) {
  cargo_->process = site.ranks.process(rank());
  cargo_->accepted = std::move(accepted);
  site_.leaving[rank()] = this;
}

Outgoing::~Outgoing() {
  site_.leaving.erase(rank());
  close_streams();
  worker_.run([cargo = std::move(cargo_)] {});
}

void Outgoing::proceed() {
  feed([](Source& source, Instant now) { source.proceed(now); });
}

void Outgoing::keep_waiting() {
  feed([](Source& source, Instant now) { source.keep_waiting(now); });
}

void Outgoing::abort(std::string reason, Remedy remedy) {
  feed([=](Source& source, Instant now) { source.abort(reason, remedy, now); });
}

void Outgoing::perform(Action& action) {
  std::visit([this](auto& kind) { act(kind); }, action);
}

void Outgoing::on_rest() {
  if (machine().done() && machine().outcome().arrived()) file_check_.lift_fence();
  if (pulse_ && machine().outcome().reason.empty()) pulse_->announce(machine().phase());
  site_.on_change();
}

void Outgoing::act(const move::Send& send) {
  site_.send(send);
}

void Outgoing::act(Source::Inspect) {
  if (!cargo_->process) return abort("the rank exited", Remedy::none);
  worker_.run(
      [cargo = cargo_, dry_run = machine().plan().dry_run,
       neighbours = file_check_.neighbours()]() -> Result<> {
        cargo->departure.emplace(*cargo->process, cargo->accepted);
        cargo->manifest = FERRY_TRY(cargo->departure->inspect());
        cargo->shared_files = cargo->departure->shared_files(neighbours);
        return dry_run ? cargo->departure->try_capture() : Result<>();
      },
      [this](const Result<>& inspected) {
        if (!inspected) return refuse(inspected.error());
        report_inspection();
      });
}

void Outgoing::report_inspection() {
  if (!machine().preparing()) return;
  memory_bytes_ = cargo_->manifest.memory_bytes;
  file_check_.start(cargo_->shared_files, destinations_from(site_),
                    [this](const Result<>& checked) {
                      if (!checked) return refuse(checked.error());
                      feed([manifest = cargo_->manifest](Source& source, Instant now) {
                        source.on_inspected(manifest.memory_bytes, manifest.requirements, now);
                      });
                    });
}

void Outgoing::refuse(const Error& obstacle) {
  found_child_ = obstacle.error_number == ECHILD;
  abort(obstacle.message, obstacle.transient ? Remedy::wait : Remedy::remove_obstacle);
}

void Outgoing::act(Source::OpenPulse open) {
  destination_seat_ = open.destination;
  open_stream(pulse_stream, [this](std::unique_ptr<Stream> stream) {
    pulse_.emplace(site_.context.loop, std::move(stream), Pulse::Role::lead, [this](auto beat) {
      if (!beat) return lose_destination(beat.error());
      feed([](Source& source, Instant now) { source.on_pulse(now); });
    });
  });
}

void Outgoing::act(Source::Knock) {
  const Context& context = site_.context;
  knock_ = net::connect_to(context.loop, context.spec.nodes[report().destination].address,
                           site_.timing.silence, [this](const Result<Fd>& socket) {
                             if (socket)
                               feed([](Source& source, Instant) { source.on_knock_answered(); });
                           });
}

void Outgoing::act(Source::OpenStreams) {
  has_small_packets_ = site_.switchboard.is_narrow(report().destination);
  for (std::uint64_t index = 0; index < state_streams; ++index) {
    open_stream(index, [this, index](std::unique_ptr<Stream> stream) {
      cargo_->streams[index] = metered(std::move(stream), meter_, site_.throttle);
      if (std::count(cargo_->streams.begin(), cargo_->streams.end(), nullptr) > 0) return;
      feed([](Source& source, Instant now) { source.on_streams_open(now); });
    });
  }
}

void Outgoing::open_stream(std::uint64_t index, std::function<void(std::unique_ptr<Stream>)> use) {
  const Context& context = site_.context;
  dials_.push_back(
      net::open_stream(context.loop, context.spec.nodes[machine().plan().destination].address,
                       context.credentials, context.self, stream_ticket(destination_seat_, index),
                       stream_dial_timeout, [this, use](Result<std::unique_ptr<Stream>> stream) {
                         stream ? use(std::move(*stream)) : lose_destination(stream.error());
                       }));
}

void Outgoing::lose_destination(const Error& error) {
  abort(
      fmt::format("lost the stream to {}: {}", site_.name_of(report().destination), error.message),
      Remedy::try_elsewhere);
}

void Outgoing::close_streams() {
  dials_.clear();
  copy_timer_.cancel();
  for (const auto& stream : cargo_->streams) {
    if (stream) stream->cancel();
  }
}

void Outgoing::act(Source::Precopy) {
  using Tracking = image::Departure::Tracking;
  static const Tracking tracking =
      std::getenv("FERRY_NO_WRITE_TRACKING") != nullptr ? Tracking::off : Tracking::if_possible;
  meter_->yielding = true;
  precopy_began_ = Clock::now();
  watch_copy();
  worker_.run(
      [cargo = cargo_] {
        return cargo->departure->send_ahead(cargo->streams, cargo->headway, tracking);
      },
      [this](const Result<>& sent) {
        meter_->yielding = false;
        if (!sent) return await_explanation(sent.error());
        feed([](Source& source, Instant now) { source.on_precopied(now); });
      });
}

void Outgoing::act(Source::Flush) {
  flush_sent_ = true;
  site_.switchboard.hold(rank());
  site_.ranks.hold_signals(rank());
  signals_seen_ = site_.tree.signals();
  site_.ranks.tell(rank(), protocol::Flush{});
}

void Outgoing::act(Source::Freeze) {
  worker_.run(
      [cargo = cargo_, neighbours = file_check_.neighbours()]() -> Result<> {
        FERRY_TRY(cargo->departure->freeze());
        cargo->shared_files = cargo->departure->shared_files(neighbours);
        return {};
      },
      [this](const Result<>& frozen) {
        if (!frozen) return refuse(frozen.error());
        check_frozen_files();
        feed([](Source& source, Instant now) { source.on_frozen(now); });
      });
}

// This goes on during the copy.
void Outgoing::check_frozen_files() {
  if (!machine().outcome().reason.empty()) return;
  file_check_.start(cargo_->shared_files, destinations_from(site_),
                    [this](const Result<>& checked) {
                      if (!checked) return refuse(checked.error());
                      files_cleared_ = true;
                      send_luggage_if_due();
                    });
}

void Outgoing::act(Source::Copy) {
  if (!site_.hosts(rank())) return abort("the rank exited", Remedy::none);
  output_packed_ = true;
  luggage_ = {site_.ranks.find(rank())->stage, site_.output.pack(rank()),
              site_.switchboard.known_peers(rank()), signals_seen_};
  watch_copy();
  worker_.run([cargo = cargo_] { return cargo->departure->send(cargo->streams); },
              [this](const Result<>& sent) {
                if (!sent) return await_explanation(sent.error());
                state_sent_ = true;
                send_luggage_if_due();
              });
}

// Without the luggage the destination cannot get ready. A rank's own fence comes first: once the
// rank is packed, other ranks' fences wait for its move.
void Outgoing::send_luggage_if_due() {
  if (!state_sent_ || !files_cleared_ || !machine().outcome().reason.empty()) return;
  luggage_.fences = site_.fences.pack(rank());
  luggage_.written_by_other_ranks = file_check_.written_by_other_ranks();
  worker_.run(
      [cargo = cargo_, luggage = std::move(luggage_)] {
        return write_parcel(*cargo->streams.front(), luggage);
      },
      [this](const Result<>& sent) {
        if (!sent) return await_explanation(sent.error());
        feed([](Source& source, Instant now) { source.on_copied(now); });
      });
}

// A destination that has failed breaks the streams first and says why afterwards. If it has died
// instead, the pulse shows that at once.
void Outgoing::await_explanation(const Error& error) {
  if (error.error_number == ETIMEDOUT && blame_large_packets()) return;
  if (pulse_) pulse_->beat_now();
  copy_timer_.after(explanation_patience, [this, error] {
    abort("the copy failed: " + error.message,
          error.transient ? Remedy::try_later : Remedy::try_elsewhere);
  });
}

// The pulse's small packets have passed all the while, or the move would be over.
bool Outgoing::blame_large_packets() {
  if (has_small_packets_ || !machine().outcome().reason.empty()) return false;
  site_.switchboard.take_for_narrow(report().destination);
  abort("the copy timed out while small packets passed; check the MTU", Remedy::try_later);
  return true;
}

// Also once the last byte is written, as it may yet be lost. Time is counted in checks, so that a
// pause of this agent does not count.
void Outgoing::watch_copy() {
  copy_timer_.every(progress_check_interval, [this] {
    const bool losing = machine().phase() < protocol::MovePhase::commit &&
                        std::ranges::any_of(cargo_->streams, &Stream::is_losing);
    losing_for_ = losing ? losing_for_ + progress_check_interval : 0s;
    if (losing_for_ >= loss_patience && blame_large_packets()) return;
    // A copy that fills the link can starve its own pulse.
    if (meter_->unthrottled_bytes.exchange(0) < mebibyte) return;
    feed([](Source& source, Instant now) { source.on_pulse(now); });
  });
}

void Outgoing::act(Source::Reinstate) {
  file_check_.lift_fence();
  close_streams();
  worker_.run(
      [cargo = cargo_] {
        if (cargo->departure) cargo->departure->thaw();
        cargo->departure.reset();
        return Result<>();
      },
      [this](const Result<>&) {
        if (flush_sent_) let_run_here();
        feed([](Source& source, Instant now) { source.on_reinstated(now); });
      });
}

void Outgoing::let_run_here() {
  site_.fences.stay(rank());
  if (output_packed_) site_.output.resume(rank());
  if (site_.hosts(rank())) site_.resume(rank());
  site_.switchboard.release(rank());
  site_.signal(rank(), site_.ranks.take_held_signals(rank()));
}

LeftCopies::Copies Outgoing::take_stale_copies() {
  auto [stale, others] = cargo_->departure->left_behind();
  site_.left_copies.add(rank(), std::move(others));
  if (site_.running_ranks() == (site_.hosts(rank()) ? 1 : 0))
    std::ranges::move(site_.left_copies.take_all(), std::back_inserter(stale));
  return std::move(stale);
}

void Outgoing::act(Source::Relinquish) {
  const Source::Plan& plan = machine().plan();
  const Location location{plan.destination, plan.from.epoch + 1};
  const LeftCopies::Copies stale = take_stale_copies();
  site_.tree.handed_over(rank(), location);
  site_.output.forget(rank());
  site_.fences.forget(rank());
  site_.ranks.forget(rank());
  site_.switchboard.departed(rank(), location);
  if (site_.tree.hops_to_root() <= prompt_report_hops_max) {
    site_.tree.report_now();
    tree_messages_ += site_.messages_to_root();
  }
  copy_dying_ = true;
  worker_.run([cargo = cargo_]() -> Result<bool> { return cargo->departure->unlock(); },
              [this](const Result<bool>& unlocked) {
                if (!unlocked.value_or(false)) return;
                ++tree_messages_;
                site_.context.mesh.send(machine().plan().destination, net::Topic::fence,
                                        fence::Message(fence::Unlocked{machine().plan().id}));
              });
  worker_.run(
      [cargo = cargo_] {
        Result<Bytes> signals = cargo->departure->late_signals();
        cargo->departure.reset();
        cargo->process.reset();
        return signals;
      },
      [this](const Result<Bytes>& signals) {
        if (signals && !signals->empty()) forward(*signals);
      });
  worker_.run(
      [stale] {
        LeftCopies::rename(stale);
        return Result<>();
      },
      [this](const Result<>&) {
        copy_dying_ = false;
        site_.on_change();
      });
}

void Outgoing::forward(Bytes signals) {
  const Source::Plan& plan = machine().plan();
  move::LateSignals late{plan.id, rank(), plan.from.epoch + 1, std::move(signals)};
  late_signals_.emplace(site_, plan.destination, std::move(late));
}

void Outgoing::on_receipt(const move::SignalReceipt& receipt) {
  if (late_signals_) late_signals_->on_receipt(receipt);
}

bool Outgoing::finished() const {
  return machine().done() && at_rest() && !copy_dying_ &&
         (!late_signals_ || late_signals_->finished());
}

void Outgoing::act(Source::Locate) {
  tree_messages_ += site_.messages_to_root();
  site_.tree.locate(rank(), [alive = std::weak_ptr(alive_)](Tree::Whereabouts found) {
    const auto self = alive.lock();
    if (!self) return;
    (*self)->feed(
        [=](Source& source, Instant now) { source.on_located(found.location.epoch, now); });
  });
}

move::Outcome Outgoing::outcome() const {
  move::Outcome outcome = machine().outcome();
  outcome.bytes = meter_->bytes;
  outcome.control_messages += tree_messages_ + file_check_.messages();
  if (late_signals_ && late_signals_->failed()) {
    outcome.warning += outcome.warning.empty() ? "" : "; ";
    outcome.warning += "a signal that was sent to its old pid may not have reached it";
  }
  return outcome;
}

move::RankProgress Outgoing::progress() const {
  return {rank(), machine().plan().destination, machine().phase(), meter_->bytes, memory_bytes_};
}

std::optional<move::PrecopyState> Outgoing::precopy_state() const {
  const bool began = precopy_began_ != Instant();
  if (!began || !(machine().precopying() || machine().prepared())) return std::nullopt;
  return move::PrecopyState{precopy_began_, meter_->bytes, cargo_->headway.unsent_bytes};
}

std::string_view Outgoing::hold_point_before(const Action& action) const {
  return std::visit(Overloaded{
                        [](Source::Inspect) { return "source.prepare"; },
                        [](Source::Precopy) { return "source.pre-copy"; },
                        [](Source::Flush) { return "source.flush"; },
                        [](Source::Freeze) { return "source.freeze"; },
                        [](Source::Copy) { return "source.copy"; },
                        [](Source::Reinstate) { return "source.resume"; },
                        [](Source::Relinquish) { return "source.resume"; },
                        [](const move::Send& send) {
                          const auto* body = std::get_if<move::ToDestination>(&send.message.body);
                          if (std::get_if<move::Consent>(body)) return "source.commit";
                          return std::get_if<move::Grant>(body) ? "source.grant" : "";
                        },
                        [](const auto&) { return ""; },
                    },
                    action);
}

std::string Outgoing::describe_parties() const {
  return site_.describe_parties(report(), machine().witness());
}

}  // namespace ferry::agent
