import java.math.BigDecimal;
import java.sql.*;

/** Statements that are run again and again, so that the driver keeps their descriptions. */
public class Reuse {
    public static void main(String[] args) throws Exception {
        try (Connection db = DriverManager.getConnection(args[0], "local", "")) {
            Statement plain = db.createStatement();
            plain.execute("CREATE OR REPLACE TABLE jdbc_rows AS SELECT 999 AS price,"
                + " DATE '2026-03-02' AS day, TIMESTAMP '2026-03-02 10:00' AS ts");
            PreparedStatement times = db.prepareStatement("SELECT max(price) * ? FROM jdbc_rows");
            for (int run = 0; run < 9; run++) {
                times.setLong(1, run < 8 ? 1000 : 5_000_000_000L);
                print(times);
            }
            PreparedStatement either = db.prepareStatement("SELECT coalesce(?, price) FROM jdbc_rows");
            for (int run = 0; run < 9; run++) {
                if (run < 8) either.setNull(1, Types.DOUBLE);
                else either.setDouble(1, 2.5);
                print(either);
            }
            PreparedStatement share = db.prepareStatement(
                "SELECT sum(price) * ? FROM jdbc_rows WHERE ts >= ? AND day = ?");
            for (int run = 0; run < 9; run++) {
                share.setBigDecimal(1, new BigDecimal(run < 8 ? "0.857" : "0.00001"));
                share.setTimestamp(2, Timestamp.valueOf("2026-03-02 10:00:00"));
                share.setDate(3, Date.valueOf("2026-03-02"));
                print(share);
            }
            PreparedStatement daily = db.prepareStatement(
                "SELECT max(price) FROM jdbc_rows WHERE day = ? AND ts > ? AND ts <= ?");
            daily.setDate(1, Date.valueOf("2026-03-02"));
            daily.setDate(2, Date.valueOf("2026-03-02"));
            daily.setTimestamp(3, Timestamp.valueOf("2026-03-02 10:00:00"));
            for (int run = 0; run < 9; run++) {
                // It is then prepared again, with the parameters' types as they were described.
                if (run == 7) plain.execute("CREATE OR REPLACE TABLE jdbc_rows AS SELECT 0.5 AS price,"
                    + " DATE '2026-03-02' AS day, TIMESTAMP '2026-03-02 10:00' AS ts");
                print(daily);
            }
            PreparedStatement view = db.prepareStatement("SELECT * FROM jdbc_view");
            for (String items : new String[] {"1 AS lo, 2 AS hi", "2 AS hi, 1 AS lo", "9.99 AS lo"}) {
                plain.execute("CREATE OR REPLACE VIEW jdbc_view AS SELECT " + items);
                for (int run = 0; run < 8; run++) {
                    try (ResultSet rows = view.executeQuery()) {
                        rows.next();
                        System.out.println(rows.getObject("lo"));
                    }
                }
            }
            plain.execute("DROP VIEW jdbc_view; COMMIT; DROP TABLE jdbc_rows");
        }
    }

    static void print(PreparedStatement query) throws SQLException {
        try (ResultSet rows = query.executeQuery()) {
            rows.next();
            System.out.println(rows.getObject(1));
        }
    }
}
