#include "agent/output/output.h"

#include "base/log.h"
#include "base/overloaded.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

namespace output = protocol::output;

namespace {

// The limit on the output that a heartbeat may have to wait behind.
constexpr std::size_t relay_queue_bytes_max = 4 * mebibyte;
constexpr std::size_t node_window_bytes = mebibyte;
constexpr std::uint64_t input_request_ticks =
    timeouts::input_request_interval / timeouts::output_tick;

output::Inlet first_inlet(const protocol::JobSpec& spec) {
  if (!spec.input) return {.progress = {.source = spec.input_source}};
  const ByteView input = as_bytes(*spec.input);
  return {.unread = Bytes(input.begin(), input.end()), .ended = true};
}

}  // namespace

Output::Output(Context& context, Tree& tree, SpoolLimit spool_limit)
    : context_(context),
      tree_(tree),
      spool_limit_(std::move(spool_limit)),
      tick_(context.loop),
      notice_(context.loop) {
  context.mesh.subscribe<output::Message>(
      net::Topic::output,
      [this](NodeId from, output::Message message) { receive(from, std::move(message)); });
  tree.hook({.owes = [this](Rank rank) { return ranks_.contains(rank) && !settled(); },
             .on_reroute = [this] { reroute(); },
             .on_dismissal = [this] { give_up(); }});
  tick_.every(timeouts::output_tick, [this] { tick(); });
}

Output::~Output() {
  tree_.hook({});
}

void Output::attach(Rank rank, StandardPipes pipes) {
  const auto arrived = unpacked_.extract(rank);
  Packed packed =
      arrived ? std::move(arrived.mapped()) : Packed{.inlet = first_inlet(context_.spec)};
  Streams& streams = ranks_[rank] = {.finished = !pipes.output};
  for (const bool is_error : {false, true}) {
    drop_written({rank, is_error}, packed.outputs[is_error]);
    streams.outputs[is_error] = std::make_unique<OutputPipe>(
        context_.loop, output::StreamId{rank, is_error}, std::move(packed.outputs[is_error]),
        std::move(is_error ? pipes.error : pipes.output), [this, rank] { pump(rank); });
  }
  if (pipes.input) {
    inputs_[rank] = std::make_unique<InputPipe>(
        context_.loop, std::move(packed.inlet), std::move(pipes.input),
        std::move(pipes.unread_input), [this, rank] { ask_for_input(rank); });
  }
  pump(rank);
}

void Output::drop_written(output::StreamId stream, OutputPipe::Packed& packed) {
  const auto written = written_.extract(stream);
  if (!written) return;
  const std::uint64_t offset =
      std::clamp(written.mapped(), packed.offset, packed.offset + packed.bytes.size());
  packed.bytes.drop(offset - std::exchange(packed.offset, offset));
}

bool Output::has_writer(Rank rank) const {
  const auto streams = ranks_.find(rank);
  return streams != ranks_.end() &&
         std::ranges::any_of(streams->second.outputs, &OutputPipe::has_writer);
}

void Output::finish(Rank rank, std::string_view warning) {
  const auto streams = ranks_.find(rank);
  if (streams == ranks_.end()) return;
  inputs_.erase(rank);
  streams->second.finished = true;
  for (const auto& pipe : streams->second.outputs) pipe->close();
  streams->second.outputs[1]->append(as_bytes(warning));
  pump(rank);
}

bool Output::settled() const {
  return given_up_ ||
         std::ranges::all_of(ranks_, [](const auto& entry) { return entry.second.empty(); });
}

void Output::on_settled(net::Task task) {
  on_settled_ = std::move(task);
}

Bytes Output::pack(Rank rank, NodeId next, Spools& spools) {
  Heading packed;
  if (const auto streams = ranks_.find(rank); streams != ranks_.end()) {
    streams->second.next_node = next;
    for (const bool is_error : {false, true}) {
      auto [offset, bytes] = streams->second.outputs[is_error]->freeze();
      packed.offsets[is_error] = offset;
      spools[is_error] = std::move(bytes);
    }
    streams->second.packed_from = packed.offsets;
    was_settled_ &= streams->second.empty();
  }
  if (inputs_.contains(rank)) {
    auto inlet = inputs_.at(rank)->freeze();
    inlet ? void(packed.inlet = std::move(*inlet)) : void(packed.error = inlet.error().message);
  }
  return encode(packed);
}

std::uint64_t Output::memory_to_unpack(Rank rank) const {
  const auto streams = ranks_.find(rank);
  return streams == ranks_.end() ? 0 : streams->second.spooled_bytes();
}

void Output::resume(Rank rank) {
  const auto streams = ranks_.find(rank);
  if (streams == ranks_.end()) return;
  streams->second.next_node.reset();
  for (const auto& pipe : streams->second.outputs) pipe->thaw();
  if (inputs_.contains(rank)) inputs_.at(rank)->thaw();
  pump(rank);
}

void Output::forget(Rank rank) {
  inputs_.erase(rank);
  ranks_.erase(rank);
  unpacked_.erase(rank);
  check_settled();
}

Result<> Output::unpack(Rank rank, ByteView packed, Spools spools) {
  auto [offsets, inlet, error] = FERRY_TRY(decode<Heading>(packed));
  if (!error.empty()) return fail("{}", error);
  Packed unpacked{{{{offsets[0], std::move(spools[0])}, {offsets[1], std::move(spools[1])}}},
                  std::move(inlet)};
  std::uint64_t bytes = spooled_bytes() + unpacked.output_bytes();
  for (const auto& [other, arriving] : unpacked_) bytes += arriving.output_bytes();
  if (unpacked.output_bytes() > 0 && bytes > SpoolLimit::bytes_max_with_arrivals) {
    return fail("it would keep {} MiB of output, and may keep {}; take it with `ferry attach`",
                bytes / mebibyte, SpoolLimit::bytes_max_with_arrivals / mebibyte);
  }
  unpacked_[rank] = std::move(unpacked);
  return {};
}

void Output::receive(NodeId from, output::Message message) {
  output::Route& route = std::visit([](auto& kind) -> auto& { return kind.route; }, message);
  const auto* receipt = std::get_if<output::Receipt>(&message);
  const auto* input = std::get_if<output::Input>(&message);
  if (receipt == nullptr && input == nullptr) {
    route.push_back(from);
    if (route.size() < protocol::tree::route_hops_max) send_up(message);
  } else if (!route.empty()) {
    const NodeId next = route.back();
    route.pop_back();
    send(next, message);
  } else if (receipt != nullptr) {
    take(*receipt);
  } else if (inputs_.contains(input->rank)) {
    inputs_.at(input->rank)->take(*input);
  }
}

void Output::send(NodeId to, const output::Message& message) {
  if (context_.mesh.queued_bytes(to) > relay_queue_bytes_max) return;
  context_.mesh.send(to, net::Topic::output, message);
}

void Output::send_up(const output::Message& message) {
  if (const auto next = tree_.toward_launcher()) send(*next, message);
}

void Output::send_own(output::Chunk chunk) {
  chunk.launcher = tree_.launcher();
  send_up(std::move(chunk));
}

void Output::take(const output::Receipt& receipt) {
  const auto streams = ranks_.find(receipt.stream.rank);
  if (receipt.launcher != tree_.launcher() || receipt.stream.rank >= context_.spec.rank_count())
    return;
  if (streams == ranks_.end()) {
    written_[receipt.stream] = std::max(written_[receipt.stream], receipt.written);
    return;
  }
  streams->second.outputs[receipt.stream.is_error]->outlet().take(receipt);
  tell_next_node(streams->first, streams->second);
  pump(receipt.stream.rank);
}

// Otherwise that node would give a later launcher the same lines again.
void Output::tell_next_node(Rank rank, const Streams& streams) {
  for (const bool is_error : {false, true}) {
    const std::uint64_t written = streams.outputs[is_error]->outlet().acknowledged();
    if (!streams.next_node || written == streams.packed_from[is_error]) continue;
    send(*streams.next_node,
         output::Receipt{
             .stream = {rank, is_error}, .written = written, .launcher = tree_.launcher()});
  }
}

std::uint64_t Output::spooled_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [rank, streams] : ranks_) bytes += streams.spooled_bytes();
  return bytes;
}

// While a launcher is attached, spools only shrink. A slow launcher slows the ranks down.
void Output::pump(Rank rank) {
  Streams& streams = ranks_.at(rank);
  const bool attended = tree_.toward_launcher().has_value();
  if (attended) spool_limit_.note_launcher();
  for (const auto& pipe : streams.outputs) {
    pipe->refill(!attended && spool_limit_.allows_more(spooled_bytes(), Clock::now()));
    if (attended && !pipe->empty()) send_lines(pipe->outlet());
  }
  if (streams.finished && streams.empty()) {
    ranks_.erase(rank);
    tree_.report_now();
  }
  check_settled();
}

void Output::pump_all() {
  for (auto place = ranks_.begin(); place != ranks_.end();) pump((place++)->first);
}

// Each stream may always have one chunk in flight, so that no stream starves.
void Output::send_lines(output::Outlet& outlet) {
  std::size_t in_flight = 0;
  for (const auto& [rank, streams] : ranks_) {
    for (const auto& pipe : streams.outputs) in_flight += pipe->outlet().bytes_in_flight();
  }
  while (in_flight < node_window_bytes || outlet.bytes_in_flight() == 0) {
    auto chunk = outlet.next_chunk();
    if (!chunk) return;
    in_flight += chunk->bytes.size();
    send_own(std::move(*chunk));
  }
}

void Output::ask_for_input(Rank rank) {
  auto request = inputs_.at(rank)->request();
  if (!request) return;
  request->rank = rank;
  send_up(*request);
}

void Output::ask_for_all_input() {
  for (const auto& [rank, input] : inputs_) ask_for_input(rank);
}

void Output::tick() {
  save_if_abandoned();
  for (const auto& [rank, streams] : ranks_) tell_next_node(rank, streams);
  if (!tree_.toward_launcher()) return pump_all();  // the limit may have risen
  if (++ticks_ % input_request_ticks == 0) ask_for_all_input();
  if (was_settled_ || settled()) return;
  for (const auto& [rank, streams] : ranks_) {
    for (const auto& pipe : streams.outputs) {
      const bool frozen =
          streams.next_node || (pipe->outlet().awaits_end_of_line() && is_stopped_(rank));
      if (const auto poll = pipe->outlet().tick(frozen)) send_own(*poll);
    }
  }
  pump_all();
}

void Output::reroute() {
  for (const auto& [rank, streams] : ranks_) {
    for (const auto& pipe : streams.outputs) pipe->outlet().rewind();
  }
  pump_all();
  ask_for_all_input();
}

// Output that cannot be saved stays here, and so does the agent.
void Output::save_if_abandoned() {
  if (saver_ || !tree_.ending() || !tree_.ending()->is_abandoned) return;
  if (std::ranges::any_of(ranks_, [](const auto& entry) { return !entry.second.finished; })) return;
  auto saved = SavedOutput::of(context_.spec, context_.self, tree_.ending()->job_exit);
  for (const auto& [rank, streams] : ranks_) saved.ranks.insert(rank);
  save(saved, [this] {
    if (is_saved_) ranks_.clear();
    check_settled();
  });
}

// A launcher may have lines that it has not acknowledged, and would print them twice.
void Output::save_before_quitting(const std::set<Rank>& ranks, bool is_last, net::Task done) {
  const bool has_output = std::ranges::any_of(ranks_, [&](const auto& entry) {
    return ranks.contains(entry.first) && !entry.second.empty();
  });
  if (!tree_.ending() || tree_.toward_launcher() || given_up_ || is_saved_) return done();
  if (!has_output && (!is_last || tree_.ending()->was_taken)) return done();
  auto saved = SavedOutput::of(context_.spec, context_.self, tree_.ending()->job_exit);
  saved.ranks = ranks;
  for (Rank rank = 0; rank < context_.spec.rank_count(); ++rank) {
    if (!tree_.ending()->is_settled(rank)) saved.owed_ranks.insert(rank);
  }
  save(saved, std::move(done));
}

void Output::save(const SavedOutput& saved, net::Task done) {
  std::vector<output::Chunk> chunks;
  for (const auto& [rank, streams] : ranks_) {
    if (!saved.ranks.contains(rank)) continue;
    for (const bool is_error : {false, true})
      chunks.push_back({.stream = {rank, is_error},
                        .bytes = streams.outputs[is_error]->freeze().bytes.take(SIZE_MAX)});
  }
  if (!saver_) saver_.emplace(context_.loop);
  saver_->run(
      [saved, chunks = std::move(chunks), label = context_.spec.label,
       count = context_.spec.rank_count()] {
        const auto texts = print_to_texts(chunks, label, count);
        return saved.write(texts[0], texts[1]);
      },
      [this, stem = saved.stem, done = std::move(done)](const Result<>& written) {
        is_saved_ |= written.has_value();
        written ? log_warning("output: saved for `ferry attach` in {}.out and .err", stem)
                : log_warning("output: cannot be saved: {}", written.error().message);
        done();
      });
}

void Output::give_up() {
  if (!settled()) {
    say("node {} drops output that no launcher has taken", context_.spec.nodes[context_.self].name);
    was_settled_ = false;
  }
  given_up_ = true;
  check_settled();
}

void Output::check_settled() {
  if (std::exchange(was_settled_, settled()) || !was_settled_) return;
  notice_.after(0s, [this] {
    if (on_settled_ && settled()) on_settled_();
  });
}

}  // namespace ferry::agent
