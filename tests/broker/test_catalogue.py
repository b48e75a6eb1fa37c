"""Which models the brokers know of."""

from support import toys

from convoy.broker.catalogue import Catalogue
from convoy.broker.directory import Directory
from convoy.wire.hosting import Offered


def test_a_model_is_remembered_though_its_host_leaves_before_the_directory_has_it():
    directory, interface = Directory({}), toys.interface("ash")
    catalogue = Catalogue(directory)
    catalogue.offer("ash-1", [Offered(interface, 1e-6, 1)])
    catalogue.offer("ash-1", [])
    assert catalogue.visible(None) == {interface.model: [interface]}
    assert catalogue.hosts_offering(interface.model) == 0
    (entry,) = catalogue.news()
    directory.apply(1, entry)
    assert not list(catalogue.news())
    assert Catalogue(directory).visible(None) == {interface.model: [interface]}
