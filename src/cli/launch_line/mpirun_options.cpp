#include <algorithm>

#include "base/text.h"
#include "cli/launch_line/handlers.h"
#include "cli/launch_line/mpirun_values.h"
#include "cli/launch_line/tables.h"

namespace ferry::cli {
namespace {

using protocol::LineLabel;
using Text = const std::string&;

constexpr const char* redirect_in_a_wrapper =
    "for a file for each rank, write sh -c 'exec PROGRAM >out.$FERRY_RANK 2>&1'";

// An option that is short for another with a value, in which {} stands for its own.
Handler short_for(Result<> (*handle)(const Given&), const char* value) {
  return [=](const Given& given) {
    return handle({given.line, given.name, fmt::format(fmt::runtime(value), given.value)});
  };
}

Result<> set_part_file(const Given& given) {
  if (!given.line.part_file.empty()) return fail("there is such a file already; join the two");
  given.line.part_file = given.value;
  given.line.has_slash_comments = given.name.ends_with("app");
  return {};
}

Result<> choose_launcher(const Given& given) {
  const std::set<std::string> known{"ssh", "rsh", "slurm", "fork", "none"};
  if (!known.contains(given.value)) return fail("write ssh, slurm or none");
  given.line.job.launcher = given.value;
  return {};
}

Result<> export_to_part(const Given& given) {
  std::vector<std::string>& exports = given.line.part().exports;
  const std::string start = given.value.substr(0, given.value.find('=')) + "=";
  const auto assigns_it = [&](const std::string& entry) { return entry.starts_with(start); };
  if (!is_overruled(given, std::ranges::any_of(exports, assigns_it)))
    exports.push_back(given.value);
  return {};
}

Result<> export_to_job(const Given& given) {
  given.line.job.exports.push_back(given.value);
  return {};
}

std::vector<std::string> names_in(std::string_view list) {
  const std::vector<std::string_view> names = split(list, ",");
  return {names.begin(), names.end()};
}

Result<> report_bindings(const Given& given) {
  given.line.binding().report = true;
  return {};
}

Result<> count_threads(const Given& given) {
  given.line.binding().unit = CpuLevel::thread;
  return {};
}

Result<> tag_output(const Given& given) {
  return label_lines(LineLabel::open_mpi)(given);
}

Result<> set_default_host_file(const Given& given) {
  given.line.job.default_host_file = given.value == "none" ? "" : given.value;
  return {};
}

Handler if_true(Result<> (*handle)(const Given&)) {
  return [handle](const Given& given) {
    const bool is_false = given.value == "0" || given.value == "false" || given.value == "no";
    return is_false ? Result<>() : handle(given);
  };
}

// The parameters that mpirun reads itself.
const std::map<std::string, Handler>& launcher_parameters() {
  static const std::map<std::string, Handler> parameters{
      {"rmaps_base_mapping_policy", read_map_by},
      {"rmaps_default_mapping_policy", read_map_by},
      {"rmaps_base_ranking_policy", read_rank_by},
      {"rmaps_base_oversubscribe", if_true(allow_oversubscription)},
      {"hwloc_base_binding_policy", read_bind_to},
      {"hwloc_default_binding_policy", read_bind_to},
      {"hwloc_base_report_bindings", if_true(report_bindings)},
      {"hwloc_base_use_hwthreads_as_cpus", if_true(count_threads)},
      {"orte_tag_output", if_true(tag_output)},
      {"mca_base_env_list", set([](LaunchLine& line, Text list) { line.export_list = list; })},
      {"mca_base_env_list_delimiter",
       set([](LaunchLine& line, Text letter) { line.export_delimiter = letter; })}};
  return parameters;
}

Result<> set_parameter(const Given& given) {
  const std::string name = given.value.substr(0, given.value.find('='));
  const Given parameter{given.line, given.name + " " + name, given.value.substr(name.size() + 1)};
  const auto is_of = [&](std::initializer_list<const char*> frameworks) {
    return std::ranges::count(frameworks, name.substr(0, name.find('_'))) > 0;
  };
  if (launcher_parameters().contains(name)) return launcher_parameters().at(name)(parameter);
  if (name.ends_with("sh_agent")) {
    given.line.job.ssh = first_remote_shell(parameter.value);
    return {};
  }
  if (name.ends_with("rte_default_hostfile")) return set_default_host_file(parameter);
  if (is_of({"rmaps", "hwloc"}) || name == "mpi_paffinity_alone") {
    return refuse("write --map-by and --bind-to")(parameter);
  }
  if (is_of({"plm", "ras", "routed", "oob", "orte", "prte", "ess", "pmix"})) {
    return ignore(ferry_starts_ranks)(parameter);
  }
  return export_to_job({given.line, "", "OMPI_MCA_" + given.value});
}

OptionTable shared_options() {
  return {
      {"-n,--np", "N", set_ranks, "Ranks, in equal blocks (default one a slot)"},
      {"-H,--host", "LIST", add_hosts, "The nodes, as in n1:4,n[2-8]:4"},
      {"--hostfile,--machinefile", "FILE", set_host_file,
       "The nodes, in lines such as 'n1 slots=4', 'n1:4' or 'n[1-8]'"},
      {"--map-by", "POLICY", read_map_by,
       "Such as slot, node, socket, socket:PE=4 or ppr:8:socket"},
      {"--bind-to", "OBJECT", read_bind_to,
       "Such as core, numa, socket or none (default that of the MPI's own launcher)"},
      {"--cpus-per-rank,--cpus-per-proc", "N", set_units_per_rank,
       "Cores for each rank (default $OMP_NUM_THREADS, or 1)"},
      {"--report-bindings", "", report_bindings, "Say which CPUs each rank starts on"},
      {"--display-map", "", show_map, "Say which node each rank starts on"},
      {"--wdir,--wd", "DIR", set_working_directory, "The working directory of this part's ranks"},
      {"--emulate", "openmpi4|openmpi5|hydra|intel|auto",
       set([](LaunchLine& line, Text value) { line.emulated = value; }),
       "Follow this launcher's defaults in all; auto takes the one on PATH"},
      {"-v,-verbose", "", show_map},
      {"-launcher,-bootstrap", "NAME", choose_launcher},
      {"-path", "DIRS", refuse("write -x PATH=DIRS:$PATH")},
      {"-nolocal,-skip-launch-node", "", refuse("name the other nodes in --hostfile")},
  };
}

OptionTable open_mpi_options() {
  return {
      {"-N,--npernode", "N", short_for(read_map_by, "ppr:{}:node"), "Ranks on each node"},
      {"--rank-by", "POLICY", read_rank_by, "How ranks are numbered: slot, node, core or socket"},
      {"--rankfile,--rf", "FILE",
       set([](LaunchLine& line, Text file) { line.job.rank_file = file; }),
       "Each rank's node and cores, in lines such as 'rank 0=n1 slot=0-3'"},
      {"--oversubscribe", "", allow_oversubscription, "Let nodes take more ranks than slots"},
      {"-x", "NAME[=VALUE]", export_to_part,
       "Set a variable for this part; ranks inherit all others"},
      {"--mca,--gmca", "NAME VALUE", set_parameter, "Set a parameter of Open MPI"},
      {"--app", "FILE", set_part_file, "Several programs, with a part on each line"},
      {"--tag-output", "", tag_output, "Begin each line with [1,RANK]<stdout>:"},
      {"-c", "N", set_ranks},
      {"--prtemca,--pmixmca,--omca", "NAME VALUE", set_parameter},
      {"--default-hostfile", "FILE", set_host_file},
      {"--pernode", "", short_for(read_map_by, "ppr:1:node")},
      {"--npersocket", "N", short_for(read_map_by, "ppr:{}:socket")},
      {"--ppr", "N:OBJECT", short_for(read_map_by, "ppr:{}")},
      {"--bynode", "", short_for(read_map_by, "node")},
      {"--byslot", "", short_for(read_map_by, "slot")},
      {"--bycore", "", short_for(read_map_by, "core")},
      {"--bind-to-core", "", short_for(read_bind_to, "core")},
      {"--bind-to-socket", "", short_for(read_bind_to, "socket")},
      {"--use-hwthread-cpus", "", count_threads},
      {"--display-allocation,--display-devel-map", "", show_map},
      {"--allow-run-as-root,--nooversubscribe,--noprefix,--novm,-q,--quiet", "", accept},
      {"--prefix,--launch-agent", "TEXT", ignore(ferry_starts_ranks)},
      {"--leave-session-attached", "", ignore(ferry_starts_ranks)},
      {"--output-filename,--output", "TEXT", refuse(redirect_in_a_wrapper)},
      {"--display", "WHAT", refuse("write --display-map or --report-bindings")},
      {"--merge-stderr-to-stdout", "", refuse("write 2>&1 after the command")},
      {"--timestamp-output,--xml", "",
       refuse("write --tag-output, and pipe the output into a filter")},
      {"--cpu-set,--cpu-list", "LIST",
       refuse("write --rankfile FILE, or --bind-to user:CPU,CPU,...")},
      {"--am,--tune", "FILE", refuse("write --mca NAME VALUE for each parameter")},
      {"-s,--preload-binary,--preload-files", "", refuse("put the files at one path on all nodes")},
      {"--enable-recovery,--with-ft,--continuous", "",
       refuse("a rank that fails ends the job, so drop it")},
      {"--debug,--tv,--xterm", "",
       refuse("take a rank's pid from `ferry status`, and run gdb -p under ferry's module")},
      {"-d", "", refuse("write --depth N for cores, or set FERRY_LOG=debug for detail")},
  };
}

// With those of Intel's mpiexec and of Cray's, whose lines look the same.
OptionTable hydra_options() {
  return {
      {"-f", "FILE", set_host_file, "As --hostfile"},
      {"--hosts", "LIST", add_hosts, "As --host"},
      {"--ppn,--perhost", "N", set_ranks_per_node, "Ranks on each node, round after round"},
      {"--genv", "NAME VALUE", export_to_job, "Set a variable for all parts"},
      {"--env", "NAME VALUE", export_to_part, "Set a variable for this part"},
      {"-l,--prepend-rank", "", label_lines(LineLabel::hydra), "Begin each line with [RANK]"},
      {"-configfile", "FILE", set_part_file},
      {"-genvlist", "LIST",
       set([](LaunchLine& line, Text list) { line.job.inherited = names_in(list); })},
      {"-envlist", "LIST",
       set([](LaunchLine& line, Text list) { line.part().inherited = names_in(list); })},
      {"-genvnone", "", set([](LaunchLine& line, Text) { line.job.inherited.emplace(); })},
      {"-envnone", "", set([](LaunchLine& line, Text) { line.part().inherited.emplace(); })},
      {"-envall", "", set([](LaunchLine& line, Text) { line.part().inherits_all = true; })},
      {"-gwdir", "DIR", set([](LaunchLine& line, Text directory) {
         line.part().working_directory = line.new_part.working_directory = directory;
       })},
      {"-launcher-exec,-bootstrap-exec", "PROGRAM", rename_to("--ssh")},
      {"--depth", "N", set_units_per_rank},
      {"--cpu-bind", "TYPE", read_cray_cpu_bind},
      {"-print-rank-map", "", show_map},
      {"-genvall,-disable-x,--line-buffer,-ordered-output", "", accept},
      {"-iface", "NAME", ignore(ferry_carries_messages)},
      {"-rmk,-demux,-topolib,-localhost", "NAME", ignore(ferry_starts_ranks)},
      {"-pmi-port,-disable-hostname-propagation,--no-transfer", "", ignore(ferry_starts_ranks)},
      {"-outfile-pattern,-errfile-pattern", "TEXT", refuse(redirect_in_a_wrapper)},
      {"-prepend-pattern,--label", "", refuse("write -l")},
      {"-rankmap,-order-nodes", "", refuse("write --rankfile FILE")},
      {"-rr", "", refuse("write -ppn 1")},
      {"-membind,--mem-bind", "", refuse("start the program under numactl")},
      {"-binding", "", refuse("write -bind-to core:N")},
      {"-disable-auto-cleanup", "", refuse("a rank that fails ends the job, so drop it")},
  };
}

}  // namespace

OptionTable mpirun_options() {
  OptionTable table = shared_options();
  const auto add = [&](Origin origin, const OptionTable& options) {
    for (const LauncherOption& option : options) table.emplace_back(option).origin = origin;
  };
  add(Origin::open_mpi, open_mpi_options());
  add(Origin::hydra, hydra_options());
  return table;
}

bool is_launcher_parameter(const std::string& name) {
  return launcher_parameters().contains(name);
}

std::vector<std::string> mpirun_defaults() {
  std::vector<std::string> words;
  for (const auto& [name, handle] : launcher_parameters()) {
    for (const std::string prefix : {"OMPI_MCA_", "PRTE_MCA_"}) {
      const char* value = std::getenv((prefix + name).c_str());
      if (value != nullptr && *value != '\0') words.insert(words.end(), {"--mca", name, value});
    }
  }
  return words;
}

}  // namespace ferry::cli
