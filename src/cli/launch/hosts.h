// Lists of hosts, in the syntax of mpirun ("n1 slots=4"), of Hydra ("n1:4") and of Slurm
// ("n[1-4]").
//
// A host that states no slots has no limit, as under Hydra. But once a host is named twice, as in
// "a,a,b" and in PBS's node files, each mention counts as one slot, as under mpirun.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

constexpr std::uint16_t default_agent_port = 7600;

struct HostNaming {
  std::size_t place = 0;  // in the list
  std::uint32_t slots = 1;
};

struct Host {
  std::string name;
  std::string user;           // for ssh, from "user@host"
  protocol::Address address;  // with a port only if its agent already runs
  std::optional<std::uint32_t> slots;
  std::optional<std::uint32_t> usual_ranks;  // its share when -n is not given, if not all its slots
  std::vector<HostNaming> namings;           // only if the list names some host twice

  std::uint32_t share() const { return usual_ranks.value_or(slots.value_or(1)); }
};

// If ports are allowed, N in "host:N" is a port if it is 1024 or more. "host:N:slots" and "port=N"
// also give a port.
enum class Ports : std::uint8_t { none, allowed };

Result<std::vector<Host>> parse_host_list(std::string_view list, Ports ports);
Result<Host> parse_one_host(std::string_view word, Ports ports);
Result<std::vector<Host>> parse_host_file(std::string_view text, Ports ports);

}  // namespace ferry::cli
