#include "agent/health/slow_node.h"

#include "agent/health/memory_probe.h"
#include "agent/health/probe.h"
#include "agent/rounds.h"
#include "base/log.h"
#include "base/timeouts/health.h"

namespace ferry::agent {
namespace {

namespace health = protocol::health;

std::vector<NodeId> nodes_on_other_hosts(const Context& context) {
  std::vector<NodeId> nodes = context.spec.others_after(context.self);
  std::erase_if(nodes, [&](NodeId node) { return context.spec.share_a_host(node, context.self); });
  return nodes;
}

protocol::drain::PaceSample clocks_in(const Counters& counters, const Ranks& ranks) {
  protocol::drain::PaceSample clocks{.at = counters.read_at};
  for (const protocol::RankReport& rank : ranks.reports()) {
    if (counters.waited.contains(rank.pid))
      clocks.ranks[rank.rank].waited = from_seconds(counters.waited.at(rank.pid));
  }
  return clocks;
}

}  // namespace

SlowNodeWatch::SlowNodeWatch(Context& context, Ranks& ranks, Tree& tree, Moves& moves,
                             PathFinder& paths)
    : Driver(context.loop, context.self, context.spec.node_count(),
             context.spec.auto_drain_config.auto_drain, nodes_on_other_hosts(context)),
      context_(context),
      ranks_(ranks),
      tree_(tree),
      moves_(moves),
      link_prober_(context, paths),
      next_sample_(context.loop),
      worker_(context.loop, net::ThreadStart::with_first_work) {
  context.mesh.subscribe<health::Message>(net::Topic::health,
                                          [this](NodeId from, const health::Message& message) {
                                            find_watched_ranks();
                                            detector_.receive(from, message, Clock::now());
                                            run();
                                          });
  schedule_sample();
}

// A sample that spans only a moment would be noise, so a round that is too near is left out.
void SlowNodeWatch::schedule_sample() {
  constexpr Duration period = timeouts::health_sample_interval;
  const Duration wait = time_to_next_round(period);
  next_sample_.after(wait < period / 2 ? wait + period : wait, [this] { take_metrics(); });
}

void SlowNodeWatch::on_rank_message(Rank rank, const protocol::FromRank& message) {
  if (const auto* addresses = std::get_if<protocol::CounterAddresses>(&message)) {
    waiting_clocks_[rank] = addresses->waiting_clock;
  }
}

// A drained node may have been left for its link, so it is no reference for others.
void SlowNodeWatch::on_probe_stream(std::unique_ptr<Stream> stream) {
  if (!moves_.is_drained()) link_prober_.answer(std::move(stream));
}

// Also brings the detector up to date.
std::vector<WatchedRank> SlowNodeWatch::find_watched_ranks() {
  std::vector<WatchedRank> watched_ranks;
  std::vector<int> pids;
  for (const protocol::RankReport& rank : ranks_.reports()) {
    if (rank.exited) continue;
    pids.push_back(rank.pid);
    if (rank.stage != protocol::RankStage::initialized) continue;
    watched_ranks.push_back({rank.pid, waiting_clocks_[rank.rank]});
  }
  if (std::exchange(pids_, pids) != pids) {
    counters_.reset();
    has_tried_to_drain_ &= !pids.empty();
    detector_.on_ranks_changed(pids.size(), Clock::now());
    moves_.set_slowdown(0);
    moves_.set_clocks_at_rest({});
  }
  detector_.on_cordon(!moves_.is_busy() && (moves_.is_open() || has_tried_to_drain_));
  return watched_ranks;
}

void SlowNodeWatch::take_metrics() {
  const std::vector<WatchedRank> watched_ranks = find_watched_ranks();
  run();
  tree_.note_extremes(detector_.own_extremes());
  if (watched_ranks.empty() || moves_.is_busy()) {  // the load of a move would look like a slowdown
    counters_.reset();
    return schedule_sample();
  }
  using Reading = Result<std::tuple<Counters, double, double>>;
  worker_.run(
      [watched_ranks, before = counters_.value_or(Counters())] {
        return Reading({read_counters(watched_ranks, before), probe_cpu(), probe_memory()});
      },
      [this](Reading reading) {
        if (reading) {
          auto& [counters, probe_rate, memory_rate] = *reading;
          enter(std::move(counters), probe_rate, memory_rate);
        }
        schedule_sample();
      });
}

void SlowNodeWatch::enter(Counters counters, double probe_rate, double memory_rate) {
  const std::optional<Counters> before = std::exchange(counters_, std::move(counters));
  moves_.set_clocks_at_rest(clocks_in(before ? *before : *counters_, ranks_));
  if (!before) return;
  health::NodeMetrics metrics = metrics_between(*before, *counters_);
  metrics.probe_rate = probe_rate;
  metrics.memory_rate = memory_rate;
  log_debug(
      "metrics of node {}: {:.2f} {:.2f} {:.2f} {} {} {:.2f} {:.2f} {:.2f} {:.2f} {:.0f} {:.0f} "
      "{:.0f} {:.2f} {:.0f}",
      context_.self, metrics.waiting, metrics.running, metrics.queued, metrics.busy_threads,
      metrics.cpus, metrics.other_processes, metrics.stolen, metrics.busiest, metrics.io_pressure,
      metrics.io_bytes_per_second, metrics.probe_rate, metrics.memory_rate, metrics.other_cpus,
      metrics.network_bytes_per_second);
  detector_.on_metrics(metrics, tree_.extremes(), Clock::now());
  moves_.set_slowdown(detector_.present_slowdown());
  run();
}

void SlowNodeWatch::perform(Action& action) {
  std::visit([this](const auto& kind) { act(kind); }, action);
}

void SlowNodeWatch::act(const StragglerDetector::Send& send) {
  context_.mesh.send(send.to, net::Topic::health, send.message);
}

void SlowNodeWatch::act(StragglerDetector::Suspect) {
  const std::string& suspicion = detector_.suspicion();
  if (pids_.empty()) return;
  tree_.record(Note{suspicion.empty() ? Note::Kind::cleared : Note::Kind::suspected, suspicion,
                    context_.spec.auto_drain_config.auto_drain});
}

void SlowNodeWatch::act(StragglerDetector::RequestClusterView) {
  tree_.request_cluster_view([this](const std::vector<protocol::NodeView>& nodes) {
    detector_.on_cluster_view(nodes, Clock::now());
    run();
  });
}

void SlowNodeWatch::act(const StragglerDetector::RunBenchmark& request) {
  worker_.run(
      [benchmark = request.benchmark]() -> Result<health::BenchmarkResult> {
        const Counters before = read_counters({});
        health::BenchmarkResult result =
            probe_node(benchmark.threads, timeouts::spare_probe_length);
        result.io_pressure = metrics_between(before, read_counters({})).io_pressure;
        if (benchmark.probes_memory) {
          result.memory_rate =
              probe_loaded_memory(benchmark.threads, timeouts::spare_memory_probe_length);
        }
        return result;
      },
      [this, peer = request.benchmark.link_peer](const Result<health::BenchmarkResult>& result) {
        finish_benchmark(result.value_or(health::BenchmarkResult{}), peer);
      });
}

void SlowNodeWatch::finish_benchmark(health::BenchmarkResult result,
                                     std::optional<NodeId> link_peer) {
  const auto report = [this, result](std::optional<health::LinkQuality> link) {
    health::BenchmarkResult whole = result;
    whole.link = link;
    detector_.on_benchmark_result(whole);
    run();
  };
  link_peer ? link_prober_.probe(*link_peer, report) : report({});
}

void SlowNodeWatch::act(const StragglerDetector::RunLinkProbe& request) {
  link_prober_.probe(request.to, [this, request](std::optional<health::LinkQuality> quality) {
    act(StragglerDetector::Send{request.asker, health::LinkProbeResult{request.to, quality}});
  });
}

void SlowNodeWatch::act(const StragglerDetector::Drain& drain) {
  has_tried_to_drain_ = true;
  const std::string cause = fmt::format("--auto-drain: {}; {} {}", detector_.suspicion(),
                                        context_.spec.nodes[drain.to].name, drain.advantage);
  moves_.drain_unasked({Holder::slowness}, {.only = {drain.to}, .cause = cause},
                       [this](const std::string& failure) {
                         if (!failure.empty()) detector_.on_drain_failed(Clock::now());
                       });
}

void SlowNodeWatch::act(const StragglerDetector::Stay& stay) {
  tree_.record(Note{Note::Kind::stayed, stay.reason, true});
}

}  // namespace ferry::agent
