// monthly_history DIRECTORY: writes a NetCDF-4 file for each month, and keeps it open until its
// last day. It waits for DIRECTORY/go before the second month.
#include <netcdf.h>

#include "../job.h"

static void check(int status) {
  if (status != NC_NOERR) MPI_Abort(MPI_COMM_WORLD, 3);
}

static void write_month(const char* name, int days) {
  int file, time, variable;
  check(nc_create(name, NC_NETCDF4, &file));
  check(nc_def_dim(file, "time", NC_UNLIMITED, &time));
  check(nc_def_var(file, "day", NC_INT, 1, &time, &variable));
  for (int day = 1; day <= days; day++) {
    check(nc_put_var1_int(file, variable, (size_t[]){day - 1}, &day));
    check(nc_sync(file));
    sleep(3);
  }
  check(nc_close(file));
}

int main(int, char** arguments) {
  begin();
  write_month("january.nc", 1);
  snprintf(stop_file, sizeof stop_file, "%s/go", arguments[1]);
  idle();
  write_month("february.nc", 4);
  return MPI_Finalize();
}
