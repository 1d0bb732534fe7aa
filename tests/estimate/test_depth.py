"""How deep a job reads."""

from foresum.estimate import depth
from foresum.model.messages.tasks import Read


def test_a_quantile_of_many_groups_reads_no_more_bins_than_a_sum_may_read_groups(shop, monkeypatch):
    monkeypatch.setattr(depth, "MOST_GROUPS", 3000)

    def largest_read(measure):
        job = shop.job(f"SELECT price % 300, {measure} FROM sales GROUP BY 1", 0.001)
        sizes, moments = [], job.moments

        def counted(task):
            found = moments(task)
            if type(task) is Read and task.predict is None:
                sizes.append((task.depth, len(found)))
            return found

        job.moments, estimator = counted, job.estimator(shop.synopsis, 1)
        while job.look(estimator, job.run([])).deepen:
            pass
        return max(sizes)

    deepest = len(shop.synopsis.recipe.rates["estimate"]) - 1
    assert largest_read("sum(price)")[0] == deepest
    level, bins = largest_read("median(epoch_ms(ts) % 9973)")
    assert level < deepest
    assert bins <= 3000 * 1.5
