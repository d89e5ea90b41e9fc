def pytest_addoption(pluginmanager):
    pluginmanager.import_plugin("harness.queues")
