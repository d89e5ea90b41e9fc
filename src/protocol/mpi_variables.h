// What the launcher tells the MPI side of libferry.so, through the environment of every rank.
#pragma once

namespace ferry::protocol {

constexpr const char* provider_name = "ferry";

// A decimal number. Open MPI 4 reads it under this name.
constexpr const char* job_number_variable = "FLUX_JOB_ID";

// Stands for the variables that lead to mpirun's PMIx server. A program that takes all of those
// from a tool, so that it runs alone, takes this one too.
constexpr const char* pmix_server_variable = "PMIX_FERRY_SERVER";

// MPICH's PMI_FD, until libferry.so puts a real descriptor there.
constexpr int unserved_pmi_descriptor = 1'000'000'000;

// When the job began, in nanoseconds of Unix time. MPI_Wtime counts from there on all ranks.
constexpr const char* time_origin_variable = "FERRY_WTIME_ORIGIN";

// MPI_APPNUM: which of the job's programs the rank runs. The rank's agent sets it.
constexpr const char* application_variable = "FERRY_APPNUM";

// Set only under --native, where MPI is told the true placement: the node of each rank, in runs of
// NODE*RANKS with commas between them.
constexpr const char* native_placement_variable = "FERRY_NATIVE_PLACEMENT";

}  // namespace ferry::protocol
